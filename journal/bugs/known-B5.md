# known-B5: data is attached to a renumbered feature (partly fixed)

**Found by** the independent tester of the known bugs.

**Symptom.** Photos named after ids, a reused last id, and a join by `fid` each ended on another feature.

**Cause.** No foreign key states those links.

**Fix.** A last row whose geometry and text both changed counts as replaced, so a concurrent edit needs a choice.

A number that follows a table's name in a path, as in `nest_4.jpg`, gets the question that a column of another file gets.

**Still open.** A join by ids that continue the sequence. In one history each user adds clutch 2 for nest 2, and in another each adds an unrelated second clutch. Both give the same bytes, and the second must merge by itself.

**Tests.** `crates/gannet-cli/tests/regressions/merge/geopackage_merge_attaches_data_to_wrong_feature.py`, whose third case still fails, and `crates/gannet-cli/tests/regressions/merge/ids_in_file_names_are_renumbered_silently.py`.
