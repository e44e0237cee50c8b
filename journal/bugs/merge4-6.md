# merge4-6: a late rename revived a deleted record

**Found by** the third independent tester of the merge fixes.

**Symptom.** `resolve --merge` returned a deleted record, with no choice.

**Cause.** A recreated file continued the deepest earlier deletion, even a concurrent one. A late deletion thus removed a link that a recorded merge had used.

**Fix.** Only a deletion that the version descends from counts, which no later operation changes. Cost: one scan of the later history for a file that returns with deleted content after another device's deletion.

**Tests.** `crates/gannet-cli/tests/regressions/merge/late_rename_revives_deleted_record.py`.
