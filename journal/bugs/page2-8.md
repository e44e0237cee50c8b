# Excluded work could not be dismissed

- **How it showed.** A stolen laptop's edit kept every member's page red, and both controls accepted it.
- **Cause.** Only a restore or a wider cutoff ended the report.
- **Fix.** "Leave it out" and `gannet member dismiss` record, on this device, the operations that are excluded now.
- **Test.** `crates/gannet-cli/tests/regressions/page/excluded_work_cannot_be_dismissed.py`
