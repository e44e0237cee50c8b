# known-B3: On exfat-fuse, an update can destroy a concurrent save

- **Found by** the independent tester of known issues.
- **How it showed.** With the rename delayed, a save by rename between the last check and that rename was in no file and no history.
- **Cause.** exfat-fuse has no hard links and no flags for a rename, so every rename replaces whatever has the name by then.
- **Still open.** Its only call that takes a name without replacing a file is `open` with `O_EXCL`. Writing the content through that descriptor
  would show a partial file, which breaks a promise in every update to close a window of one system call. Reserving the name that way and
  renaming over it leaves the window as it is, and shows an empty file. [Earlier measurements](../platforms.md#linux-without-an-exchange) cover the other sequences.
- **Why it cannot be detected afterwards.** A save that is renamed into place after the last check and one that never happened leave the same directory, and the rename frees the save's only name.
- **Test.** `crates/gannet-cli/tests/regressions/files/exfat_update_destroys_concurrent_save.py`, which is expected to fail.
- **Also on FAT** before Linux 6.0, which has no exchange either. The simulation reports it as a lost record or a mixed set, after a user's save that directly precedes the `renameat` which follows a failed `linkat`.
