# files-25: After a kill between its renames, a shapefile has parts of two versions (open)

- **Found by** the project's own review of its limits.
- **How it showed.** A reader gets wrong attributes until the next command completes the update.
- **Cause.** No system call renames several files.
- **Still open.** Moving the main part away first would make the set unopenable instead. It was not built: on exfat-fuse it loses more concurrent saves ([measurements](../platforms.md#linux-without-an-exchange)), and a reader that has already opened the main part would still mix versions.
- **Test.** `crates/gannet-cli/tests/regressions/files/kill_between_renames_mixes_file_set.py`
