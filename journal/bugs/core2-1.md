# core2-1: A transient read error let a purge erase saved versions

**Found by** the independent tester of the core.

**Symptom.** Reads failed with EIO during one sync, and a later purge of another file destroyed two unpushed versions.

**Cause.** The failed blocks lost their index rows, and compaction punches out whatever has no row.

**Fix.** `dropped_records` keeps their locations. Compaction and the deletion of empty packs spare them, and each open and compaction reads them again and indexes the intact ones. Cost: block index version 5, and a pack with an unreadable record is not rewritten. Rows that 0.3.0 dropped have no such record, and need a repair before the next purge.

**Test.** `crates/gannet-cli/tests/regressions/purge/transient_read_error_lets_purge_erase_saved_versions.py`, `crates/gannet-store/tests/erasure.rs`
