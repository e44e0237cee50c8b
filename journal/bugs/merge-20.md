# Copying a GeoPackage back from a tablet dropped all rows that arrived meanwhile

**Found by** the independent tester of merging.

**Symptom.** Alice adds one nest to an older copy and copies it back. It has the fid, species, colony and date of Bob's first new nest. His 20 nests leave every device, with no warning.

**Cause.** A row with the same key and half of the cells counted as a kept addition, and one kept addition outweighed any number of dropped ones.

**Fix.** Only an equal record is a kept addition. Similar rows make an ordinary edit only if every dropped row has one ([merge-3](merge-3.md)), and the attributes of one day no longer suffice: a row with several changed
cells must keep a value that identifies it, such as its tag or geometry. A lower `sqlite_sequence` was not used, because exporting a layer again lowers it too.

**Cost.** Correcting one of a colleague's new rows and deleting all the others in one save is now a stale save, with a notice.

**Tests.** `merge/copied_back_geopackage_drops_colleagues_rows.py`; `a_row_of_the_same_day_under_the_same_key_is_no_correction`.
