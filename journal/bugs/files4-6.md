# files4-6: Renaming the directory of a received WAL database stopped its commits

- **Found by** the fourth independent tester of working files.
- **How it showed.** Its own log counted as foreign.
- **Cause.** Its link in `.gannet/unread/` was removed before the scan, which changed the ctime.
- **Fix.** The link of a database that still has another name goes with its record, after the commit has paired the log.
- **Test.** `crates/gannet-cli/tests/regressions/databases/renaming_directory_of_updated_database_blocks_it.py`
