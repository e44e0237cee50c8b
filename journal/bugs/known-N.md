# known-N: An older database that was copied over an unread update dropped it

- **Found by** the independent tester of known issues.
- **How it showed.** The colleague's rows left every directory, with status `safe`.
- **Cause.** The record of an update in place had the staged file's inode, so the unread mark was ignored.
- **Fix.** It has the database's own inode.
- **Test.** `crates/gannet-cli/tests/regressions/saves/database_copied_over_unread_update_drops_it.py`
