# sim15-1: Recovery replaced an unchanged part of a saved set

- **Found by** the simulation of file sets.
- **How it showed.** After a kill, the user saved the old set with an edited table. Recovery put the update's `.shp` beside that table.
- **Cause.** A part with its old content counted as not replaced yet.
- **Fix.** If a replaced part is edited and the main part is present, recovery changes no file.
- **Test.** `testing/gannet-sim/tests/scenarios/file_sets.txt`
