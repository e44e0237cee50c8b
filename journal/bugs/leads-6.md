# leads-6: The log of a database with another spelling was not committed

- **Found by** the independent tester of leads.
- **How it showed.** On a file system that lists names in lower case, rows in the log stayed local, with status `safe`.
- **Cause.** The database's path was derived from the side file's spelling.
- **Fix.** On any file system that folds names, it is matched with the listed files.
- **Test.** `crates/gannet-cli/tests/regressions/databases/respelled_wal_is_not_committed.py`
