# merge2-3: each CSV edit merged every GeoPackage again

**Found by** the independent tester of the merge fixes.

**Symptom.** A sync of one unrelated CSV record took seconds of CPU time.

**Cause.** The fix of merge-5 repeated each merge that changed ids after any change of a file with rows.

**Fix.** Only a new version that does not descend from all heads repeats a completed merge. The check reads the log of each changed file. A version from a device that lacks a head still repeats the merge, whatever its columns.

**Tests.** `crates/gannet-cli/tests/regressions/merge/csv_edit_merges_every_geopackage_again.py`.
