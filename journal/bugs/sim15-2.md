# sim15-2: Recovery returned one part of a deleted set

- **Found by** the simulation of file sets.
- **How it showed.** The user deleted the set after a crash, and the next command brought back its `.shp`.
- **Cause.** The absent parts made the remaining steps fail, and the undo returned the replaced files. On NFS, a slot that was still a link of the new file also counted as a displaced edit.
- **Fix.** If no part is present, recovery returns none that is unedited. It removes such a link first.
- **Test.** `testing/gannet-sim/tests/scenarios/file_sets.txt`
