# Editing the one row that a colleague just added duplicated it

**Found by** the independent tester of merging, and again from users' reports of other tools (reports-1).

**Symptom.** Bob appends a row. Alice receives it and corrects one cell of the CSV file, or fills empty columns of the GeoPackage. Every device then has the row twice.

**Cause.** The save was taken for a stale one, and the merge kept both forms. A line had no cells, so no CSV row could count as corrected. A database row had 8 slots for its cells, so filling column 9 changed the slot of column 1.

**Fix.** `origin/rows.rs` compares rows by column, for delimited text too. A save is an ordinary edit if it restores nothing and each received row that it lacks pairs with a new row of its own. A pair differs in at most one
filled cell, and neither row has an equally close alternative. Rows with one key may differ in up to half their cells if they keep a value of a column without repeated values. `410` and `410.0` are one value.

Such a save has the bytes of a stale save that appends a similar row, so it gets a new notice, `update_replaced`, with the command that returns the received version. [saves-1](saves-1.md) and [saves-2](saves-2.md) are what remains undecidable.

| Rejected | Reason |
|---|---|
| Half of the fields, as for database rows | Two surveyors' rows of one day share half of their fields. That is merge-20. |
| One cell for database rows too | It would duplicate two-cell corrections, which were right before. |
| SQLite's change counter as proof of a copy | WAL mode does not raise it, and an export lowers it. |

**Cost.** A save that lacks received records reads its bases a second time. A correction of a just-received row prints a warning.

**Tests.** `saves/correcting_new_row_duplicates_it.py`, `saves/correction_of_received_rows_duplicates_them.py`, `merge/advised_restore_returns_replaced_version.py`; `a_table_that_lacks_received_rows_is_stale_unless_it_corrects_each`.
