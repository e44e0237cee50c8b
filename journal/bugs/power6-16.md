# power6-16: A kill or a failed link during an update lost the proof that it was unread

- **Found by** the independent tester of power loss and disk faults.
- **How it showed.** A later stale save by rename dropped the update with no notice.
- **Cause.** Recovery deleted the staged link, and errors of `link` and `utimensat` were ignored.
- **Fix.** Recovery installs the staged link. A full disk during the link leaves the file as it is until the next checkout. After any other error, the link and the times are tried once more, since some file systems refuse them at every attempt. Recovery also marks a database whose update in place had committed, if its access time shows no read after that write.
- **Second fix** (`--wal`). The access time cannot tell SQLite's reads from an application's while the update is only in the write-ahead log. But an application's last close removes that log, so a database that still has one counts as unread. Cost: if a read-only or open connection has read the update before the recovery, a copy over it with no further read is a needless conflict. That was already so if an application had read and closed it, since its checkpoint is the last write.
- **Test.** `crates/gannet-cli/tests/regressions/faults/interrupted_update_loses_unread_link.py`, and `interrupted_database_update_loses_unread_mark.py` beside it
