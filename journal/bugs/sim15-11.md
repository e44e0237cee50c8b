# sim15-11: A renamed set was deferred as being written

- **Found by** the simulation of file sets.
- **How it showed.** The first commit after an updated set was read and renamed skipped it. The second recorded it.
- **Cause.** Removing the links of the old names changed the ctime of the parts after the scan.
- **Fix.** They are scanned again, as those that keep their name are.
- **Test.** `testing/gannet-sim/tests/scenarios/file_sets.txt`
