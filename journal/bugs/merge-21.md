# merge-21: the time of a sync tripled daily

**Found by** the independent tester of merging.

**Symptom.** Daily sorts of a large CSV file made syncs slow, and then the merge was refused.

**Cause.** A lineage above the size limit is derived by repeating the earlier view, which was recursive, uncached and limited to 8 levels.

**Fix.** Derived lineages are cached, and computed oldest first with no limit.

**Tests.** `crates/gannet-cli/tests/regressions/merge/sync_time_grows_exponentially_with_large_lineages.py`, `crates/gannet-merge/tests/merge/ambiguities.rs`.
