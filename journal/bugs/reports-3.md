# reports-3: a merge mixed decimal marks

**Found by** the independent tester of users' reports.

**Symptom.** One column had `3.015` beside `3,205`.

**Cause.** Only the delimiter and the encoding were compared.

**Fix.** A choice is needed if two heads contribute to a column with different decimal marks. So it is if a version multiplied most of a column by one factor, or changed its notation, in CSV files and databases. Asking at every bulk update was rejected, since a recount must merge with an append. Other conversions, and those of a few rows, equal corrections and stay undetected.

**Tests.** `crates/gannet-cli/tests/regressions/merge/csv_merge_mixes_decimal_marks.py`, `crates/gannet-merge/tests/merge/ambiguities.rs`.
