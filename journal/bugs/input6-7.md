# input6-7: A directory named as a database's journal stopped every checkout

- **Found by** the independent tester of inputs from other members.
- **How it showed.** Each sync failed with "cannot check the update", also after the colleague had deleted the directory.
- **Cause.** SQLite cannot open such a database. The check of whether its update had committed took that for a transient error, and kept the install journal.
- **Fix.** The error counts as lasting while something other than a regular file has the name of a side file, so only that database is listed as not updated. This also ends the journal that the bug has left.
- **Test.** `crates/gannet-cli/tests/regressions/databases/directory_named_as_journal_stops_checkout.py`
