# unread12-2: a directory over an unread update deletes it

**Found by** the [checks of 0.5.0](../checks-of-0.5.0.md).

**Symptom.** Under a daemon, 0 to 11 of 150 unread updates that were replaced by directories of their names left the tree. With no daemon, each became a conflict copy.

**Cause.** One commit had the file inside the directory, which moved the update to a conflict name. The checkout that followed took that for a received deletion, and removed the link that proved the update unread. The next commit then deleted it.

**Fix.** A checkout keeps the link of a version that has only moved.

**Test.** `crates/gannet-cli/tests/regressions/saves/directory_over_unread_update_deletes_it.py`.
