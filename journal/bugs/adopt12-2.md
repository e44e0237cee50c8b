# A clone into an outdated copy with `.gannet/` published deleted and purged files

- **Cause.** The fix of [adopt12-1](adopt12-1.md) drops a copy's records. `clone` attached a directory with the repository's marker before its first pull, so no history existed to match the files with, and all of them counted as new.
- **Fix.** Such a directory is attached after the whole history has arrived, like a copy without records.
- **Test.** `crates/gannet-cli/tests/regressions/purge/outdated_copy_with_state_publishes_purged_file.py`
