# merge-26: an evicted merged file was listed as a conflict

**Found by** the independent tester of merging.

**Symptom.** The status asked for attention, with a false reason and the advice to keep one version.

**Cause.** No view is computed for an unselected path, and every path without one was listed.

**Fix.** An unselected file that merges automatically is not listed. If its merge is refused, the devices that have it list that, as does this one once it is pinned.

**Tests.** `crates/gannet-cli/tests/regressions/custody/evicted_merged_file_is_reported_as_conflict.py`.
