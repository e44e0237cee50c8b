# Devices had no name in later repositories

- **Found by** the tester of the page, in Chromium.
- **How it showed.** Both devices of a person were "Alice", also in the removal dialog.
- **Cause.** The link that gives a repository had no name, and a creator has none.
- **Fix.** The giver writes both names. For repositories that 0.3.0 gave, the list of members takes the name from another repository, and other dialogs show the key.
- **Test.** `crates/gannet-cli/tests/regressions/page/later_repository_has_no_device_names.py`
