# merge5-1: renaming a directory of GeoPackages stalled each other device's sync

**Found by** the fourth independent tester of the merge fixes.

**Symptom.** The sync took 19 s for 200 files and 92 s for 400. It was a regression from the fix of merge4-8.

**Cause.** For each deleted database, the check of copied ids loaded the versions of every other changed file, although no key changed. Each load decoded the whole rename.

**Fix.** The check ends at once if the last deletion superseded exactly the held versions, and reads each deleting operation once. It also ends before it loads other files if no key changes. A database that was edited before the rename still costs one decoding of each operation that changed it.

**Tests.** `crates/gannet-cli/tests/regressions/merge/renamed_geopackages_make_sync_quadratic.py`.
