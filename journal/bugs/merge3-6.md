# merge3-6: a reprojection between custom coordinate systems merged silently

**Found by** the second independent tester of the merge fixes.

**Symptom.** A colleague's feature was 170 km from its position.

**Cause.** GDAL gives both systems one `srs_id`, and only the ids were compared.

**Fix.** A changed `definition` of a layer's system needs a choice too.

**Tests.** `crates/gannet-cli/tests/regressions/merge/reprojection_between_custom_crs_merges_silently.py`.
