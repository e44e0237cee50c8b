# sim15-13: A set that was saved unchanged after an interrupted removal lost a part

- **Found by** the simulation of file sets.
- **How it showed.** Recovery removed the `.dbf`, and the `.shp` was committed alone.
- **Cause.** The recreated main part counted as removed, and no content showed an edit.
- **Fix.** A removed part that is present again counts as saved.
- **Test.** `testing/gannet-sim/tests/scenarios/file_sets.txt`
