# merge3-15: `resolve --merge` advised a sync for a purged ancestor

**Found by** the second independent tester of the merge fixes.

**Symptom.** It exited with status 3 after every sync.

**Cause.** Released content counted as pending.

**Fix.** It exits with status 1, and advises the command on a device that shows the merged file.

**Tests.** `crates/gannet-cli/tests/regressions/merge/merge_with_purged_ancestor_advises_sync_forever.py`.

**Still open.** After `purge --keep-current` and a concurrent edit, the purging device lists a conflict that other devices merge. Expected to fail: `crates/gannet-cli/tests/regressions/merge/purging_device_lists_conflict_that_others_merge.py`.
