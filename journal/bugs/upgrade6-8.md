# upgrade6-8: A relay that is upgraded on a full disk cannot `relay drop`

**Found by** the independent tester of upgrades.

**Symptom.** `relay drop` exits with 1 and "No space left on device", and a pending purge frees nothing.

**Cause.** 0.3.0 left no spare file, and the rule and the index must be written before any block is freed.

**Open.** The only other files that can shrink are the write-ahead logs. Checkpointing them was tried and fails, because the databases must grow first. Deallocating the blocks first would leave the index vouching for destroyed content if the command then failed, which is worse than the refusal. After the operator frees 2 MiB, the command works without a restart.

**Tests.** `crates/gannet-cli/tests/regressions/upgrades/relay_upgraded_on_full_disk_cannot_drop.py`
