# upgrade6-6: an upgraded device keeps the merged file of 0.3.0, while a new clone computes another (open)

**Found by** the independent tester of upgrades.

**Symptom.** The files differ in line endings, the executable flag or repeated `gpkg_extensions` rows until the next edit. Both devices are `safe`.

**Cause.** `load_checked_view` merges again to check the view, and keeps the cached one.

**A failed attempt** replaced the cached view with the new merge. The script passed. But an uncommitted edit of the old file then had no view to be compared with, so it recorded no lineage. Two users who had each appended a record before the upgrade got a conflict instead of a merge. A fix must keep both views, whose token is the same.

**Test.** Expected to fail: `crates/gannet-cli/tests/regressions/operator/upgraded_device_keeps_merge_of_0_3_0.py`.
