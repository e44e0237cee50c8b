# merge-10: an edit against "edit, then delete" was listed nowhere

**Found by** the independent tester of merging.

**Symptom.** A dataset split into two files, and every status was good.

**Cause.** The tree counted tombstones, which show only a direct edit of the deleted version.

**Fix.** The tombstones now only select candidates, and the path's history decides: a live version must continue the deleted file through an edit of the deleted version, or through an edit of an earlier one that the deleting device did not have. Costs: the tree index is rebuilt once, listing conflicts reads the history of such paths, and 0.3.0 devices list fewer conflicts. Files and live versions are the same.

**Tests.** `crates/gannet-cli/tests/regressions/merge/edit_against_edit_and_rename_is_not_listed.py`, `crates/gannet-workdir/src/tests/conflicts/restore.rs`.
