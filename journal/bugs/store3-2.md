# store3-2: a restored volume kept purged blocks

**Found by** the independent tester of storage.

**Symptom.** A volume from before a purge, restored beside the current index without `--repair`, kept the purged blocks for good.

**Cause.** The erasure punched holes, so the older pack had the indexed length and offsets, and nothing scanned it.

**Fix.** A compaction that punches holes extends the pack by one byte. An older copy is then shorter than the index says, and a shorter pack is now scanned like a longer one: its unindexed blocks are indexed, and the releases are applied again.

**Cost.** One more fsync and index commit per compacted pack. After a restore, each such pack is read twice, and the index once.

**Limit.** Holes that 0.3.0 punched did not change the length, so a backup from before such an erasure needs `--repair`.

**Test.** `purge/older_volume_keeps_purged_blocks.py`, and `pack_from_before_an_erasure_is_erased_again` in `gannet-store/tests/erasure.rs`.
