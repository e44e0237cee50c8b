# known-B11: An older database that was renamed over an unread update dropped it

- **Found by** the independent tester of known issues.
- **How it showed.** The colleague's work was only in the history, if both changed one cell or the copy lacked most rows.
- **Cause.** A database got no link in `.gannet/unread/`, so the rename freed the access time that proves the update unread.
- **Fix.** It gets the link. No connection ever uses that name, and SQLite only logs a warning about a second link. Unlinking changes the change time, which would make an existing log look foreign, so the link is removed under a lease and only while there is no side file. Cost: one more hash of the database after its first read. If any program has read the update, content alone decides, as for other files.
- **Test.** `crates/gannet-cli/tests/regressions/saves/database_renamed_back_drops_update.py`, and `open_database_with_unread_link_is_committed.py` beside it.
