# restore2-1: `restore` of one deleted part split a shapefile

**Found by** the independent tester of the fixes of restore, purge and merged files.

**Symptom.** After a concurrent edit the restored .shp stood alone under the name, and `resolve` deleted the other parts on every device.

**Cause.** The restore wrote only the deleted parts, while conflicts of sets assume that one operation wrote a whole set.

**Fix.** It commits the edits of the set's live parts, and then writes those parts again in the restoring operation. So it needs their content on the device.

**Tests.** `crates/gannet-cli/tests/regressions/restore/restored_main_part_splits_shapefile.py`.
