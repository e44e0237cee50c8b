# merge-4: a reused id got another row's edits after a restore

**Found by** the independent tester of merging.

**Symptom.** After `restore --at` and a new import, a colleague's note and link were on unrelated features.

**Cause.** The search for reused keys started at the new table's last key, and one comparison covered both the restore and the import.

**Fix.** It also starts at the old table's last key. If a run of edits passes through the content of an earlier version, every row that it changed counts as replaced. A concurrent edit of such a row, or a reference to it, needs a choice.

**Tests.** `crates/gannet-cli/tests/regressions/merge/reused_id_after_restore_gets_other_rows_edits.py`, `crates/gannet-merge/tests/merge/ambiguities.rs`.
