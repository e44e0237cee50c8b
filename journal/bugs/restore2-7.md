# restore2-7: `restore` revived a spatial index after a deletion conflict

**Found by** the independent tester of the fixes of restore, purge and merged files.

**Symptom.** A spatial query of the restored shapefile omitted a point.

**Cause.** Only the highest deletion of a part was compared with the main part, and that one was concurrent with it.

**Fix.** The lowest deletion of the part's last version decides.

**Tests.** `crates/gannet-cli/tests/regressions/restore/restore_after_deletion_conflict_revives_index.py`.
