# merge5-3: copied ids name other features if the merged file is deleted and created again

**Found by** the fourth independent tester of the merge fixes.

**Symptom.** A colleague renames the merged file and renames it back, creates a new file under its old name, or deletes it and restores a version from before the merge. An id that was copied offline then names another feature, with no question. Release 0.3.0 does the same.

**Cause.** From reading: `is_referenced` looks for a rename only if the path has no live version, and the recreated version does not descend from the held one.

**Open.** No fix was tried, for lack of time. The check must also follow the deletion of a path that has a live version, and trace the keys into the recreated file.

**Tests.** `crates/gannet-cli/tests/regressions/merge/recreated_merged_file_changes_copied_ids.py`.
