# files-8: `restore` of one deleted part did nothing

**Found by** the independent tester of working files.

**Symptom.** "Restored 0 files", with exit status 0.

**Cause.** The other parts of the set made the path look present.

**Fix.** Only the named path decides whether it is absent.

**Tests.** `crates/gannet-cli/tests/regressions/restore/restore_of_deleted_set_part_does_nothing.py`.
