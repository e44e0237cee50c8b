# After a restore that undid a renumbering, a choice put a value on another row

- **Found by:** the developer of the fixes for merged files, with a tester's seeded load.
- **How it showed:** Bob restored his version from before a merge, in which his feature had the id of Alice's. She corrected hers meanwhile. The merge asked about one cell of that id, and the answer gave her value to his feature.
- **Cause:** the fix of merging-1 accepted every sign of new keys after a restore, also a row that had moved to another id.
- **Fix:** that sign is a refusal again, as in 0.3.0. Cost: offline edits do not merge with such a restore. Both files stay.
- **Test:** `restore/restore_of_renumbered_row_takes_other_rows_edit.py`.
