# leads-8: A repair indexed erased blocks again

**Found by** the independent tester of the open leads.

**Symptom.** A relay that was killed between an erasure and its compaction, and started with `--repair`, kept the purged blocks.

**Cause.** The repair adopted every intact record, and the releases stayed recorded as applied.

**Fix.** A repair adopts from a pack that awaits compaction only for repositories with damage, and makes the releases due again.

**Test.** `crates/gannet-cli/tests/regressions/purge/relay_repair_reindexes_purged_blocks.py`
