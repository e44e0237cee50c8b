# merge3-15: `resolve --merge` advised a sync for a purged ancestor

**Found by** the second independent tester of the merge fixes.

**Symptom.** It exited with status 3 after every sync.

**Cause.** Released content counted as pending.

**Fix.** It exits with status 1, and advises the command on a device that shows the merged file.

**Tests.** `crates/gannet-cli/tests/regressions/purge/merge_with_purged_ancestor_advises_sync_forever.py`.

**Still open.** After `purge --keep-current` and a concurrent edit, the purging device lists a conflict that other devices merge. Expected to fail: `crates/gannet-cli/tests/regressions/merge/purging_device_lists_conflict_that_others_merge.py`.

The purging device cannot compute that merge. If a cell is 1 in her version and 2 in his, the result is 2, 1 or a conflict, depending on whether the ancestor had 1, 2 or another value. After the purge she has only that ancestor's digest, and keeping more would undo the purge. `resolve --merge` on a device that shows the merge ends the difference.

Recording that merge unasked was considered, and not written. The purge needs no approval to cause this, so a stolen admin could make honest devices sign its edit as their own, which its removal would then not exclude.
