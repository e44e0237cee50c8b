# sim15-8: Recovery on FAT removed the main part of an edited set

- **Found by** the simulation of file sets.
- **How it showed.** After power loss the user edited a new set's table, and the next command removed the `.shp`.
- **Cause.** Half of a rename had kept the table's slot, so its step counted as blocked by that edit, and the other was undone.
- **Fix.** The main part is installed last. If it is, an edit of another part undoes nothing.
- **Test.** `testing/gannet-sim/tests/scenarios/file_sets.txt`
