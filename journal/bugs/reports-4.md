# reports-4: repeated column names shifted values

**Found by** the independent tester of users' reports.

**Symptom.** A colleague's July counts were merged under June.

**Cause.** Columns with one name are numbered in order, so an inserted one looked appended.

**Fix.** A choice is needed if a version adds a column with an existing name, unless it has old records and all are unchanged.

**Tests.** `crates/gannet-cli/tests/regressions/merge/csv_repeated_column_names_shift_values.py`, `crates/gannet-merge/tests/merge/ambiguities.rs`.
