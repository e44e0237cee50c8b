# leave10-4: A purge leaves an obsolete conflict copy on a restored compacted device (open)

**Found by** the independent tester of leave reports, purges and compaction.

**How it showed.** A compacted home was restored, and an admin ran `purge --keep-current` on files in conflict. Each former conflict copy stayed "not updated" ("whose blocks must be fetched first"). `leave` refused and advised a sync, which changes nothing. After `release approve`, `incomplete_purge` stayed too.

**Cause.** Probably (not traced): the checkout waits for the blocks of a purged version, which no sync fetches.

**Fix.** None yet.

**Test.** `crates/gannet-cli/tests/regressions/purge/purge_leaves_obsolete_conflict_copy_after_restore.py`
