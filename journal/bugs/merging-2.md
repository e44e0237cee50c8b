# merging-2: a merge depended on the local selection

**Found by** the review of the shared causes.

**Symptom.** A device that did not select a CSV file merged the GeoPackage whose ids it has, while the others asked.

**Cause.** Only selected files were checked.

**Fix.** All are. Cost: a merge that changes ids fetches each GeoPackage, CSV and TSV file that changed since the common version.

**Tests.** `crates/gannet-cli/tests/regressions/merge/unselected_file_with_ids_is_not_checked.py`.
