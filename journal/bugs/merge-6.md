# merge-6: a resolution blocked later merges

**Found by** the independent tester of merging.

**Symptom.** After `resolve --merge` on a device that held a view, no concurrent edit merged.

**Cause.** The resolution superseded the view's members, but its lineage named only the latest heads.

**Fix.** A parent that the lineage lacks is ignored if it is an ancestor of one that it has. That repairs existing histories.

**Tests.** `crates/gannet-cli/tests/regressions/merge/resolved_merge_blocks_later_merges.py`.
