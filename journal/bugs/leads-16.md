# leads-16: A case-only rename of an empty directory deleted it everywhere

- **Found by** the independent tester of the earlier testers' leads.
- **How it showed.** It happened through a receiver on `lowntfs-3g -o ignore_case`.
- **Cause.** The new spelling was created before the old one, the same directory, was pruned.
- **Fix.** Removals finish before creations.
- **Test.** `crates/gannet-cli/tests/regressions/files/case_only_rename_deletes_empty_directory.py`
