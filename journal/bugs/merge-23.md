# Restoring the column order that a colleague changed doubled his new record

**Found by** the randomized driver of the independent tester of merging.

**Symptom.** Bob reorders the columns and adds a record. Alice writes the file in the old order, with his record. It then appears twice.

**Cause.** Her lines resembled the older version, and tables were compared by column only if they did not.

**Fix.** Before a table's save counts as stale, it is compared in the shared columns. A received row in it makes it an ordinary edit, unless the save lacks a column that the update added.

**Tests.** `merge/restoring_column_order_duplicates_row.py`; `a_change_of_columns_that_keeps_the_received_rows_is_an_ordinary_edit`.
