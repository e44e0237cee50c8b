# After a restore, an edit landed on another feature if the moved row was also edited

- **Found by:** the independent tester of the fixes in storage and restores.
- **How it showed:** as views-1, but Bob also edited his renumbered feature. The answer to a question about one cell gave Alice's value to it.
- **Cause:** a moved row was detected by a hash of all its values, which any edit changes.
- **Fix:** the fix of merging-1 is undone for every table in which a key has other values than before. It stays for tables whose rows were only deleted or inserted. Cost: offline edits do not merge with a restore that lowers a table's sequence and also changes one of its rows, as in 0.3.0. Both files stay.
- **Test:** `restore/restore_of_edited_renumbered_row_takes_other_rows_edit.py`.
