# operator2-8: an old bundle that lacked a part put purged blocks back

**Found by** the second independent tester of the operator's tools.

**Symptom.** The blocks stayed through later syncs, and the verdict was `safe`.

**Cause.** Only an erased root that became complete made another erasure due.

**Fix.** A bundle makes one due, durably, before it stores an erased root. It cannot skip those blocks, because it has each block once and a kept version may share it. One erasure also runs after the upgrade, in each repository with a purge.

**Tests.** `crates/gannet-cli/tests/regressions/purge/incomplete_bundle_restores_purged_blocks.py`.
