# merge2-8: an equal insertion on a merged file that one user corrected was doubled

**Found by** the independent tester of the merge fixes.

**Symptom.** leads-11 remained if both users edited a merged file.

**Cause.** `find_continuation` looked only at versions that are joined into a node, and an edit of a view is a node of its own.

**Fix.** It looks at nodes too, and the check of leads-11 compares earlier values of rows.

**Tests.** `crates/gannet-cli/tests/regressions/saves/corrected_equal_insertion_on_merged_file_is_doubled.py`.
