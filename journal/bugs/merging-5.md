# merging-5: four smaller defects of merges

**Found by** the independent tester of merging, as leads.

**Symptom.** Two new layers with metadata could not be merged. `count_point` and a REAL `nest_number` got no question. A merge dropped an executable flag. `diff` called a database with a dropped column binary.

**Cause.** GDAL 3.6 declares `gpkg_metadata` without AUTOINCREMENT. Only the last word of a name was compared with the table. The flag came from the primary. `diff` discarded the refusal.

**Fix.** Metadata rows are renumbered, whole names are compared, the flag is merged against the common version, and `diff` prints the cause.

**Tests.** `crates/gannet-cli/tests/regressions/merge/smaller_merge_defects.py`.
