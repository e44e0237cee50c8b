# store3-1: an index rebuild skipped the blocks after a torn record

**Found by** the independent tester of storage.

**Symptom.** After a kill inside a pack write, any later rebuild of the block index, or restore of a relay's backup, lacked blocks that were saved after the kill.

**Cause.** The next writer appends directly after the partial record. A scan consumed the whole length in that record's header, and so skipped the records that start inside it.

**Fix.** A scan consumes a block only if its hash matches, and otherwise searches its bytes for frames. Existing packs are read correctly, and `--repair` indexes blocks that an earlier rebuild skipped, unless a compaction has freed them. No format change.

**Test.** `custody/torn_record_loses_unpushed_versions_at_rebuild.py`, `custody/torn_record_hides_later_blocks_from_rebuild.py`, and `index_rebuild_finds_the_blocks_after_a_torn_record` in `gannet-store/tests/blocks.rs`.
