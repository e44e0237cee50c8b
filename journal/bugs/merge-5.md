# merge-5: devices disagreed about ids in another file

**Found by** the independent tester of merging.

**Symptom.** With one history, one device asked about a `nest_id` column and the other showed the merge. Its next edit ended the question.

**Cause.** The outcome was cached by the path's versions alone, and a held view hid a refusal.

**Fix.** A merge that changes keys is checked again after any GeoPackage, CSV or TSV file changes, which repeats the merge. If it is refused then, the working file returns to one version and the conflict is listed.

**Still open.** If somebody edits the view before that file arrives, nobody is asked.

**Tests.** `crates/gannet-cli/tests/regressions/merge/ids_in_other_file_are_renumbered_without_question.py`.

**Test of what is open.** `crates/gannet-cli/tests/regressions/merge/ids_in_other_file_are_renumbered_without_question.py --early-edit`.
