# sim15-17: A file that is deleted after an interrupted exchange returns (open)

- **Found by** the simulation of file sets.
- **How it showed.** An update changed only the table of a set, and stopped. The user deleted the set, and the next command brought back the old table alone. Nothing is lost.
- **Cause.** On NFS and Windows an exchange first moves the old file into the staging directory. Recovery returns it if its name is free.
- **Not fixed.** An exchange that stopped between its renames leaves the same state, and that file must return. Only the absence of the set's unchanged parts could tell, and the journal does not name those.
- **Test.** `testing/gannet-sim/tests/scenarios/open_bugs.txt`
