# merge-5: devices disagreed about ids in another file

**Found by** the independent tester of merging.

**Symptom.** With one history, one device asked about a `nest_id` column and the other showed the merge. Its next edit ended the question.

**Cause.** The outcome was cached by the path's versions alone, and a held view hid a refusal.

**Fix.** A merge that changes keys is checked again after any GeoPackage, CSV or TSV file changes, which repeats the merge. If it is refused then, the working file returns to one version and the conflict is listed.

**Second fix.** If somebody had edited the view before that file arrived, no merge was left to ask. Only the author's device knows which database it showed when the ids were copied. Before a checkout changes a key that this device wrote to another file, it commits the held database again. The update is then a concurrent version, and every device asks, also one of release 0.3.0. A file with a purged or excluded version is never committed again. Cost: one operation, which has content only for a merged file.

**Third fix.** A file that was saved during a sync, or before the daemon's next commit, was not examined. An update that changes keys now waits while an uncommitted file holds one. The next commit of that file leads to the second fix. Cost: such an update scans the working directory, and reads the uncommitted files with rows.

**Limit.** Keys are not traced through an edit of a view whose lineage is not recorded. A received rename or recreation of the database does not wait for uncommitted files.

**Tests.** `crates/gannet-cli/tests/regressions/merge/ids_in_other_file_are_renumbered_without_question.py`, and in that directory `purged_database_is_not_committed_again.py` and `ids_saved_during_sync_are_renumbered.py`.

**Still open.** Ids that are outside the synced files during the update: in an editor's memory, another directory or an ignored file. In one history Alice reads id 3 before the update and saves it afterwards. In another she reads id 3 from the merged file. Both give the same files and the same operations, and the second must need no question. A modification time separates them only if the file is moved into place, and every copy or save resets it.
Expected to fail: `crates/gannet-cli/tests/regressions/merge/uncommitted_ids_are_renumbered_without_question.py`.
