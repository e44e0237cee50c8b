# sim14-4: A failed call split the deletion of a file set

- **Found by** the directory simulation, in 1 of 4,000 seeds.
- **How it showed.** Other devices lost the `.shp` and kept the `.dbf` until the next commit.
- **Cause.** An error while one missing part was checked skipped only that part.
- **Fix.** A skipped part defers the deletions of its set.
- **Test.** `testing/gannet-sim/tests/scenarios/file_sets.txt`
