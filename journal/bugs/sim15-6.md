# sim15-6: Deleting one part of a set superseded an unread update

- **Found by** the simulation of file sets.
- **How it showed.** The update's rows left every directory with no notice.
- **Cause.** While the main part stayed, a missing part was taken for a save without it.
- **Fix.** That holds only if the commit writes a part of the set. Otherwise the part returns once, as a single file does.
- **Test.** `testing/gannet-sim/tests/scenarios/file_sets.txt`
