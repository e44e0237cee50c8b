# merge5-4: a rename of a merged GeoPackage conflicts although no id changed

**Found by** the fourth independent tester of the merge fixes.

**Symptom.** With three editors, the old name returns on every device as a conflict, beside the correct renamed file. It is a regression from the fix of merge4-8.

**Cause.** From reading: the device that copied an id lacks a colleague's superseded version, so it cannot compute the merge, and `trace_renamed_keys` assumes that each key that it inserted changes.

**Open.** No fix was tried, for lack of time. Without the assumption, ids would change silently (merge4-8), which is worse. A fix must fetch the superseded versions before the checkout, or identify the renamed file and compare its rows.

**Tests.** `crates/gannet-cli/tests/regressions/merge/rename_that_changes_no_id_conflicts.py`.
