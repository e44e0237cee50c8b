# store2-2: A returned volume was emptied while its refill was offline

**Found by** the independent tester of the fixes to the block store and the relay.

**Symptom.** After two outages in a row, the first volume returned intact and lost the only copies.

**Cause.** The refill marked the old copies for compaction, which did not check the new ones.

**Fix.** While an offline volume has blocks, or a root is damaged, compaction reads the gaps of a pack first. It indexes each intact record whose row is on such a volume, or that a damaged root lacks. Cost: that read, and a walk of the damaged roots. All marked packs are read before any is compacted, since a lost manifest in one can name blocks in another. A pack that a writer holds or that cannot be read is not waited for.

**Test.** `crates/gannet-cli/tests/regressions/relay/returned_volume_loses_only_remaining_copies.py`, `crates/gannet-store/tests/registration.rs`
