# merge-8: a reprojected layer got features in the old coordinate system (also reports-6)

**Found by** the independent tester of merging.

**Symptom.** A feature in degrees was merged into a layer in metres, 6,000 km from its position.

**Cause.** A layer's row in `gpkg_geometry_columns` merged like any other row.

**Fix.** The merge needs a choice if it takes a geometry from a head whose system, type or dimensions differ from the merged ones. Edits of attributes still merge. The check reads only the heads, so it covers versions that 0.3.0 wrote. Gannet does not reproject.

**Tests.** `crates/gannet-cli/tests/regressions/merge/reprojected_layer_gets_features_in_old_crs.py`, `crates/gannet-cli/tests/regressions/merge/geopackage_merge_mixes_coordinate_systems.py`.
