# merge-5: devices disagreed about ids in another file

**Found by** the independent tester of merging.

**Symptom.** With one history, one device asked about a `nest_id` column and the other showed the merge. Its next edit ended the question.

**Cause.** The outcome was cached by the path's versions alone, and a held view hid a refusal.

**Fix.** A merge that changes keys is checked again after any GeoPackage, CSV or TSV file changes, which repeats the merge. If it is refused then, the working file returns to one version and the conflict is listed.

**Second fix.** If somebody had edited the view before that file arrived, no merge was left to ask. Only the author's device knows which database it showed when the ids were copied. Before a checkout changes a key that this device wrote to another file, it commits the held database again. The update is then a concurrent version, and every device asks, also one of release 0.3.0. A file with a purged or excluded version is never committed again. Cost: one operation, which has content only for a merged file.

**Limit.** Keys are not traced through an edit of a view whose lineage is not recorded, and an uncommitted file is not examined.

**Tests.** `crates/gannet-cli/tests/regressions/merge/ids_in_other_file_are_renumbered_without_question.py`, and in that directory `purged_database_is_not_committed_again.py`.

**Still open.** A merge changes feature ids with no question if the file that holds them is not yet committed, so they then name other features. Expected to fail: `crates/gannet-cli/tests/regressions/merge/uncommitted_ids_are_renumbered_without_question.py`.
