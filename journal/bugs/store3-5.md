# store3-5: a damaged copy of a block outlasted its purge

**Found by** the independent tester of storage.

**Symptom.** A block with a flipped bit was refilled into another pack. A purge erased only the new copy.

**Cause.** The index forgot a record once its damage was certain. It never knew of a torn record, or of one that was damaged before an index rebuild.

**Fix.** The table `damaged_copies` names the pack of each such record, and erasing or deleting the block marks those packs for compaction. Freeing the record at once was rejected: it may be the only copy, and the wrong bytes may be only in the page cache.

**Cost.** The block index has format version 6. Copies that 0.3.0 dropped are recorded by the next `--repair`.

**Test.** `purge/damaged_copy_outlasts_purge.py`, and `torn_copy_in_another_pack_is_erased_with_its_block` in `gannet-store/tests/erasure.rs`.
