# files-7: An edit of a tracked, ignored file was dropped by a directory rename

- **Found by** the independent tester of working files.
- **How it showed.** The file became untracked, and the colleague kept the old version.
- **Cause.** A move was recognized by name, size and modification time.
- **Fix.** Name and inode suffice too, unless the creation time shows that the inode was reused. A file that was also saved by a rename has neither, and still counts as removed on this device, with the notice.
- **Test.** `crates/gannet-cli/tests/regressions/ignore/ignored_tracked_edit_is_dropped_by_directory_rename.py`
