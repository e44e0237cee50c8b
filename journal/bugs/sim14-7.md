# sim14-7: A set that was saved again after an interrupted removal lost its unchanged part

- **Found by** the directory simulation, in 1 of 3,000 seeds.
- **How it showed.** A checkout removed a set and stopped before it stored that. An editor saved the set again with a changed table. The next checkout removed the `.shp`, and left the `.dbf` alone.
- **Cause.** Recovery found the old content under the name, and so took that removal for one that had not happened.
- **Fix.** It has happened if the recorded inode is in the slot and another one has the name.
- **Limit.** FAT has no lasting inode numbers.
- **Test.** `testing/gannet-sim/tests/scenarios/file_sets.txt`
- **Later.** [The state of the whole set](../file-sets.md#recovery) decides this scenario too, so its planted fault was no longer caught, and was replaced. The rule stays for a single file, where no scenario tests it.
