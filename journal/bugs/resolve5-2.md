# resolve5-2: The page could not resolve a shapefile with a part in no conflict

**Found by** the independent tester of the fixes to `resolve`.

**Symptom.** With a new `.qix` or `.cpg`, or a deleted `.shp`, every choice was refused with "the versions have changed". 0.3.0 accepted it.

**Cause.** The page compared only the parts that are in conflict, while the resolution requires that every part was compared.

**Fix.** The page's named version has all existing parts of the set.

**Test.** `crates/gannet-cli/tests/regressions/page/shapefile_with_own_optional_part_cannot_be_resolved.py`
