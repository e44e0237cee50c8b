# upgrade6-3: `restore --at` failed for a time at which 0.3.0 showed a merge that is now refused

**Found by** the independent tester of upgrades.

**Symptom.** It exited with status 1, advised an option that `restore` lacks, and restored no file.

**Cause.** The earlier tree listed the cached view of 0.3.0, whose content could not be computed again.

**Fix.** The content of such a view is computed before the tree lists it, as in [upgrade6-4](upgrade6-4.md). If that fails, the tree has the current merge or the conflict, as on a new clone.

**Test.** `crates/gannet-cli/tests/regressions/upgrades/restore_at_fails_on_merge_of_0_3_0.py`.
