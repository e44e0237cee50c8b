# merge-18: concurrent field domains gave an invalid GeoPackage

**Found by** the independent tester of merging.

**Symptom.** `gpkg_extensions` had each `gpkg_schema` row twice.

**Cause.** Its UNIQUE constraint ignores NULL, and equal rows of system tables were not compared.

**Fix.** Equal inserted rows of that table are kept once. A device of 0.3.0 still shows both; no feature differs.

**Tests.** `crates/gannet-cli/tests/regressions/merge/concurrent_field_domains_give_invalid_geopackage.py`.
