# merge-22: contradicting answers about a column merged silently

**Found by** the independent tester of merging.

**Symptom.** Two devices answered the question about a column of ids differently, and a link moved to another feature.

**Cause.** No lineage names the cells that an answer decides, so the primary's values won.

**Fix.** Heads with contradicting answers need a choice. The chosen head becomes the primary, and its answers are recorded.

**Tests.** `crates/gannet-cli/tests/regressions/merge/contradicting_column_answers_merge_silently.py`.
