# store2-6: An upgraded relay did not start on a full disk

**Found by** the independent tester of the fixes to the block store and the relay.

**Symptom.** It failed with "the disk that holds blocks.sqlite is full" on data that 0.3.0 served.

**Cause.** The migration of the block index from version 3 must write, and 0.3.0 left no spare file.

**Fix.** The relay then opens version 3 as it is, with the new tables in memory, and migrates at its next start. Cost: that stop forgets the records that failed a read during the run, as 0.3.0 did.

**Test.** `crates/gannet-cli/tests/regressions/upgrades/upgraded_relay_cannot_start_on_full_disk.py`
