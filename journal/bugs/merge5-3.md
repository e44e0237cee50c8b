# merge5-3: copied ids name other features if the merged file is deleted and created again

**Found by** the fourth independent tester of the merge fixes.

**Symptom.** A colleague renames the merged file and renames it back, creates a new file under its old name, or deletes it and restores a version from before the merge. An id that was copied offline then names another feature, with no question. Release 0.3.0 does the same.

**Cause.** `is_referenced` looked for a deletion only if the path had no live version. A recreated version does not descend from the held one, and the lineage of a restore after a deletion omits the rows that it dropped.

**Fix.** If a live version was created or restored after the deletion, the keys are traced into the deleted file, as for a rename, and on from the recreated version. A return to earlier content also counts the key changes that it reverses. The device then commits its database again.
Cost: a conflict where a new, unrelated file replaces a merged one in which a copied id had changed.

**Tests.** `crates/gannet-cli/tests/regressions/merge/recreated_merged_file_changes_copied_ids.py`.
