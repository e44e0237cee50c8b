# unread12-2: a directory over an unread update deletes it (open)

**Found by** the [checks of 0.5.0](../checks-of-0.5.0.md).

**Symptom.** Under a daemon, 0 to 11 of 150 unread updates that were replaced by directories of their names left the tree. With no daemon, each became a conflict copy.

**Likely cause,** not confirmed by a fix. The log has the file inside the directory in one commit, and the deletion in the next. The checkout between them may drop the proof that the update is unread.

**Lead.** Commit the deletion of a path together with any new file below it.

**Test.** `crates/gannet-cli/tests/regressions/files/directory_over_unread_update_deletes_it.py`.
