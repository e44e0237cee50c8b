# files-4: `restore` revived an old spatial index

**Found by** the independent tester of working files.

**Symptom.** Spatial queries of a restored shapefile found 20 of 50 features.

**Cause.** Each part returned from its own last deletion.

**Fix.** A part that was deleted before the last version of the main part stays deleted and is named, unless the command names it.

**Tests.** `crates/gannet-cli/tests/regressions/restore/restore_revives_stale_spatial_index.py`.
