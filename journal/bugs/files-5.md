# files-5: Exchanging a card deleted the first card's files everywhere

- **Found by** the independent tester of working files.
- **How it showed.** Two cards had one equal file, and 15 files were deleted with the verdict `safe`.
- **Cause.** One file with equal size and modification time proved that the drive was the same.
- **Fix.** A commit remembers the kernel's unique mount id. After another mount, any missing file means "not mounted". Without such ids (before Linux 6.8, macOS), a file must also have its inode and change time. Cost: files that were deleted while the card was elsewhere need `--accept-mount`.
- **Test.** `crates/gannet-cli/tests/regressions/files/exchanged_drive_deletes_files.py`, `crates/gannet-cli/tests/regressions/files/exchanged_cloned_drive_deletes_files.py`
