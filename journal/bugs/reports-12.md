# reports-12: a semicolon file was parsed with commas

**Found by** the independent tester of users' reports.

**Symptom.** With names such as `Masse, g` and decimal commas, `72,3` became `72,,3`.

**Cause.** On a tie the comma won.

**Fix.** Another delimiter that fits as many records wins, if the records start at the same offsets. Where 0.3.0 would give other records, only `resolve --merge` merges them.

**Tests.** `crates/gannet-cli/tests/regressions/merge/semicolon_csv_is_parsed_with_commas.py`, `crates/gannet-merge/tests/merge/ambiguities.rs`.
