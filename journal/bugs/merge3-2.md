# merge3-2: moving a CSV file dismissed the question about its ids

**Found by** the second independent tester of the merge fixes.

**Symptom.** The GeoPackage merged, and the ids named other features.

**Cause.** The fix of merge2-1 took the new path for a file that was written beside the view.

**Fix.** The last version of the old path before the merge is checked if its content, or that of a successor, is at such a path.

**Tests.** `crates/gannet-cli/tests/regressions/merge/renaming_other_file_dismisses_id_question.py`.
