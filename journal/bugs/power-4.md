# power-4: A large commit did not flush a drive below the root

- **Found by** the independent tester of power loss.
- **How it showed.** 40 photos on a card were empty on every device after power loss.
- **Cause.** Above 32 files, only the root's file system was synced.
- **Fix.** Each mount that holds a recorded file is synced. FUSE and network file systems get an fsync per file, since `syncfs` may not reach their server.
- **Test.** `crates/gannet-cli/tests/regressions/faults/files_on_mounted_drive_are_emptied_everywhere.py`
