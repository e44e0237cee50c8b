# files-25: After a kill between its renames, a shapefile has parts of two versions

- **Found by** the project's own review of its limits.
- **How it showed.** A reader gets wrong attributes until the next command completes the update.
- **Cause.** No system call renames several files.
- **Fix.** The main part moves into the staging directory before the others change, and its new version arrives last. A reader finds one version, or no set. That is the state between the two renames
  of an exchange on Windows, so the journal is unchanged, and recovery continues from it without showing the old part again.
- **Cost.** One more rename per set, and the name is absent for the time of the other renames. On exfat-fuse a save of the main part in the instant before its last rename is lost more often
  ([measurements](../platforms.md#linux-without-an-exchange)).
- **Limits.** A reader that has already opened the main part still mixes versions. An unchanged main part stays in place while a table and a projection change. Power loss keeps the order of the renames only on a journaling file system.
- **Test.** `crates/gannet-cli/tests/regressions/files/kill_between_renames_mixes_file_set.py`, and `testing/gannet-sim/tests/scenarios/file_sets.txt` with a kill or an error at every call
