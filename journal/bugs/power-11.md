# power-11: An error or a kill before a database's truncation was committed as an edit

- **Found by** the independent tester of power loss, and that of working files (the second half of files-18).
- **How it showed.** A device on which nobody edited put the database in conflict.
- **Cause.** In rollback mode SQLite truncates after the commit point. Any error was taken for "nothing has changed", and the longer file equalled no version.
- **Fix.** After an I/O error the update runs the check of recovery. That check compares up to the header's page count, completes the truncation under SQLite's lock, and keeps the journal if it fails.
- **Test.** `crates/gannet-cli/tests/regressions/faults/failed_truncation_commits_database_update_as_edit.py`, `crates/gannet-cli/tests/regressions/databases/crash_before_truncation_makes_database_conflict.py`
