# store2-1: A restored volume was deleted by compaction

**Found by** the independent tester of the fixes to the block store and the relay.

**Symptom.** A volume was restored from a backup older than a pack's rewrite. A second after the start, the pack was gone with all its intact blocks.

**Cause.** A rewrite keeps the pack's name and changes its offsets. The rows failed their reads and were dropped, and the pack counted as empty.

**Fix.** A pack whose length differs from the index, or that has damaged dropped records, is scanned before any of it is freed. A record at another offset than the index says has the whole pack indexed again, which also covers an index that is older than the pack. A duplicate is freed only after the indexed copy was read. Cost: one read of the pack per such event. Erased blocks of the old generation are indexed too, and erased again only if their manifests are held.

**Test.** `crates/gannet-cli/tests/regressions/custody/restored_volume_is_deleted_by_compaction.py`, `crates/gannet-store/tests/erasure.rs`
