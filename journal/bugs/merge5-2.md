# merge5-2: an edit of another GeoPackage undoes the deletion of a merged one

**Found by** the fourth independent tester of the merge fixes.

**Symptom.** The deleted file returned on every device as a conflict, if a device had copied one of its ids offline and any other GeoPackage had changed. It is a regression from the fix of merge4-8.

**Cause.** Each file with the same extension that was written after the held one counted as a possible target of a rename.

**Fix.** A file that only this device has written since then does not count. Nor does a colleague's edit of a database that has the same tables as before, if none of them has a key that changes. The operation alone could not tell that edit from moving the merged file over it.
Cost: up to three files are read for each candidate, and only once a copied id is known to change.

**Limit.** The conflict remains if the other database is new, has a layer with the same name, gained or lost a layer, or is not on this device yet.

**Tests.** `crates/gannet-cli/tests/regressions/merge/edit_of_other_geopackage_undoes_deletion.py`. The `--moved-over` variants of `merged_file_under_other_name_changes_copied_ids.py` show that a real move still counts.
