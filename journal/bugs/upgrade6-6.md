# upgrade6-6: an upgraded device keeps the merged file of 0.3.0, while a new clone computes another

**Found by** the independent tester of upgrades.

**Symptom.** The files differ in line endings, the executable flag or repeated `gpkg_extensions` rows until the next edit. Both devices are `safe`.

**Cause.** `load_checked_view` merges again to check the view, and keeps the cached one.

**A failed attempt** replaced the cached view with the new merge. The script passed. But an uncommitted edit of the old file then had no view to be compared with, so it recorded no lineage. Two users who had each appended a record before the upgrade got a conflict instead of a merge. A fix must keep both views, whose token is the same.

**Fix.** The first update of the views replaces one of 0.3.0 with the current merge, and the checkout installs that. While the working file still holds the former view, it is kept under a token of its own, and an edit is compared with it.

**Tests.** `view_of_release_0_3_0_is_replaced_and_an_edit_of_it_still_merges` in `crates/gannet-cli/tests/process/files/merging.rs`, which needs no old program.
