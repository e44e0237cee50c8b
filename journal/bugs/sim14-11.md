# sim14-11: Power loss on FAT left a set with parts of two versions, or without its main part

- **Found by** the directory simulation, in 1 of 3,000 seeds.
- **How it showed.** The new `.dbf` stayed beside the old `.shp`, or the next commit deleted the `.shp`.
- **Cause.** Recovery could complete or undo an update only with the files in the staging directory, and half of a rename can take any of those.
- **Fix.** Recovery [stages what it lacks again](../file-sets.md#recovery), from the history.
- **Test.** `testing/gannet-sim/tests/scenarios/file_sets.txt`
