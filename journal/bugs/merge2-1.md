# merge2-1: ids copied from a merged file undid the merge

**Found by** the independent tester of the merge fixes.

**Symptom.** A CSV file with `nest_id` values from the merged GeoPackage turned the merge into a conflict, and the working file returned to other ids.

**Cause.** The fix of merge-5 checked every live version of another file, also one whose author saw the merged ids.

**Fix.** An automatic merge checks the latest versions that do not descend from all heads. If it is refused, and in `resolve --merge`, the live versions count, since no view was shown.

Its two limits became merge3-5 and merging-3.

**Tests.** `crates/gannet-cli/tests/regressions/merge/ids_copied_from_merged_file_undo_the_merge.py`, and in that directory `ids_written_during_conflict_are_not_checked.py`.
