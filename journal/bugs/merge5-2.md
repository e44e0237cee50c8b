# merge5-2: an edit of another GeoPackage undoes the deletion of a merged one

**Found by** the fourth independent tester of the merge fixes.

**Symptom.** The deleted file returned on every device as a conflict, if a device had copied one of its ids offline and any other GeoPackage had changed. It is a regression from the fix of merge4-8.

**Cause.** Each file with the same extension that was written after the held one counted as a possible target of a rename.

**Partial fix.** A file that only this device has written since then no longer counts.

**Open.** A colleague's edit of another GeoPackage still counts (`--colleague-edit`). Its operation has the same changes as one that moves the merged file over that GeoPackage. Counting only new paths would therefore let copied ids change silently, which is worse than the conflict. A fix must compare the files' contents, and was not tried.

**Tests.** `crates/gannet-cli/tests/regressions/merge/edit_of_other_geopackage_undoes_deletion.py`.
