# operator2-1: After an upgrade from 0.2.0, a save replaced an unread update

- **Found by** the second independent tester of the operator's tools.
- **How it showed.** A colleague's update of a binary file left every directory, with no conflict.
- **Cause.** 0.2.0 named its links by inode, and marked an unread file with another offset of the access time. Nothing converted either.
- **Fix.** The first command after the upgrade converts the marks and the links. It also links a file that is still unread and whose link 0.3.0 has deleted.
- **Test.** `crates/gannet-cli/tests/regressions/upgrades/upgrade_forgets_unread_update.py`
