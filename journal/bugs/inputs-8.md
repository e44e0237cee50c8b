# inputs-8: Long database names and super-journals

- **Found by** the independent tester of unusual inputs.
- **How it showed.** A database with a name of 248 bytes or more was never committed, and a super-journal was synced.
- **Cause.** `ENAMETOOLONG` for a side file was an error, and no rule knew super-journals.
- **Fix.** A side file whose name is too long is absent, and such a database is replaced by a rename. A built-in rule ignores super-journals.
- **Test.** `crates/gannet-cli/tests/regressions/inputs/long_database_name.py`, `crates/gannet-cli/tests/regressions/inputs/super_journal_is_synced.py`
