# merge5-4: a rename of a merged GeoPackage conflicts although no id changed

**Found by** the fourth independent tester of the merge fixes.

**Symptom.** With three editors, the old name returns on every device as a conflict, beside the correct renamed file. It is a regression from the fix of merge4-8.

**Cause.** From reading: the device that copied an id lacks a colleague's superseded version, so it cannot compute the merge, and `trace_renamed_keys` assumes that each key that it inserted changes.

**Fix.** The assumption stays, since without it ids would change silently (merge4-8). A renamed file that has the held file's rows under all those keys now refutes it.

**Limit.** The conflict remains if a colleague also edited one of those rows, if another new database arrived too, or if the renamed file's content has not arrived.

**Tests.** `crates/gannet-cli/tests/regressions/merge/rename_that_changes_no_id_conflicts.py`.
