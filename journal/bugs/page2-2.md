# A repeated choice dropped an unseen version

- **How it showed.** "Keep this version" during the download of the other version waited for it, and then dropped it.
- **Cause.** The digest of a comparison named the versions, and not which of them the user could see.
- **Fix.** It also says which were downloading. A choice that drops one of those is refused, and the user chooses again.
- **Test.** `crates/gannet-cli/tests/regressions/page/retried_choice_drops_unseen_version.py`
