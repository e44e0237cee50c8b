# merge-1: restoring a deleted merged file returned one version (also reports-9)

**Found by** the independent tester of merging.

**Symptom.** After the deletion and `restore` of a merged GeoPackage, every device had only one surveyor's rows.

**Cause.** The restore took the highest of the versions that the deletion superseded.

**Fix.** It restores their view, as a version with a lineage. If they do not merge, each returns, as a conflict. Rows that an earlier restore dropped are still in the history: `restore --at` an operation before the deletion returns them.

**Tests.** `crates/gannet-cli/tests/regressions/merge/restore_of_deleted_merged_file_loses_rows.py`, `crates/gannet-cli/tests/regressions/merge/restore_of_merged_file_drops_rows.py`, `crates/gannet-workdir/src/tests/conflicts/restore.rs`.
