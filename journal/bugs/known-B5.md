# known-B5: data is attached to a renumbered feature (partly fixed)

**Found by** the independent tester of the known bugs.

**Symptom.** Photos named after ids, a reused last id, and a join by `fid` each ended on another feature.

**Cause.** No foreign key states those links.

**Fix.** A last row whose geometry and text both changed counts as replaced, so a concurrent edit needs a choice.

**Still open.** Ids in file names are not examined. A join by ids that continue the sequence has the same bytes as appends to unrelated layers, which must merge by themselves.

**Tests.** `crates/gannet-cli/tests/regressions/known/geopackage_merge_attaches_data_to_wrong_feature.py`.
