# unread9-2: Evicting a database ends the proof that its update was unread

**Found by** the independent tester of d1fb919a.

**How it showed** Bob evicted and pinned an unread update of a SQLite database. An export with other rows then replaced it with only a notice. Without the eviction, or with a plain binary file, the update stays in a conflict.

**Cause** The removal opens the database through SQLite, which has no `O_NOATIME`, and reads its header. So `list_unread_removals` finds no mark, and the pinned file counts as loaded.

**Fix** A checkout notes which of the databases that it removes are unread before it inspects them (`list_unread_databases`), and the removed record gets its flag from that. The note is not durable: after a removal that was killed, or blocked after SQLite's read, the update counts as read, and a save over it gets the notice.

**Still open** (`--killed`). Restoring the mark after each of SQLite's reads leaves the same window before the rename. A durable marker would outlast a blocked removal, and then claim that a file which was read later is unread.

**Test** `crates/gannet-cli/tests/regressions/custody/evicted_database_loses_unread_proof.py`
