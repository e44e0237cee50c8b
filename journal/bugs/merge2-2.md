# merge2-2: a correction beside a similar record blocked later CSV merges

**Found by** the independent tester of the merge fixes.

**Symptom.** After an edit of a merged file, a third version could never be merged: two rows of one version were one row in another.

**Cause.** The edit recorded the record pairs of release 0.3.0, and the next merge computed other pairs for the same version.

**Fix.** After such a refusal the merge is repeated, with the released pairs for the edits that an earlier merge includes. Other edits keep the current pairs, and all current checks apply. If that fails too, it tries the combinations of both kinds of pairs for the first four such edits.

**Tests.** `crates/gannet-cli/tests/regressions/merge/edit_beside_similar_new_record_blocks_later_merges.py`.
