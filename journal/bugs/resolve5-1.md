# resolve5-1: `resolve` of an optional part deleted the whole shapefile

**Found by** the independent tester of the fixes to `resolve`.

**Symptom.** `resolve nests.cpg`, a part that only the colleague's version had, deleted both versions of the set on every device, with status 0. 0.3.0 does so too.

**Cause.** No file had that path, so nothing counted as kept.

**Fix.** Such a path stands for the set's main part, if that exists.

**Test.** `crates/gannet-cli/tests/regressions/merge/resolve_of_optional_part_deletes_shapefile.py`
