# inputs-2: An update deleted the log of an open database

- **Found by** the independent tester of unusual inputs.
- **How it showed.** The application's later commits went into an unlinked file, and were lost in its crash.
- **Cause.** The application had released its locks by copying its directory, so Gannet's connection took itself for the last one.
- **Fix.** `NO_CKPT_ON_CLOSE` alone is not enough: even a read-only connection truncates and rebuilds an index that nobody has locked. So no connection is opened while the log has a writer and its index has no lock. A commit then applies the log to a private copy, which also makes `locking_mode = EXCLUSIVE` work. Cost: the update waits until the application closes the database.
- **Test.** `crates/gannet-cli/tests/regressions/databases/update_deletes_log_of_open_database.py`, `gannet-workdir tests::database_writers::log_whose_locks_were_released_is_committed_and_left_unchanged`, `gannet-workdir tests::database_writers::database_in_exclusive_locking_mode_is_committed_while_it_is_open`
