# sim15-5: A failed call committed one part of a new set alone

- **Found by** the simulation of file sets.
- **How it showed.** Other devices got the `.dbf` without its `.shp`, until the next commit.
- **Cause.** The scan skipped a part whose metadata it could not read, and the others then formed no set.
- **Fix.** Such a part defers its set.
- **Test.** `testing/gannet-sim/tests/scenarios/file_sets.txt`
