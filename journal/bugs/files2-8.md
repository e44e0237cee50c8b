# files2-8: An edit of a tracked, ignored file was still dropped by a directory rename

- **Found by** the independent tester of the fixes in working files.
- **How it showed.** After a save by rename, or under a daemon, the colleague kept the old content.
- **Cause.** A save by rename changes the inode. The daemon scanned the saved file's old path before the directory's two names.
- **Fix.** A tracked file with another path and its recorded change time proves that its directory was renamed, and ignored files below that directory move with it. The daemon scans a saved file together with its renamed directory, and both names of a rename together although their events arrive apart.
- **Test.** `crates/gannet-cli/tests/regressions/ignore/ignored_tracked_edit_is_dropped_by_daemon_or_atomic_save.py`, `gannet-workdir tests::renames::ignored_file_follows_only_a_renamed_directory`, `gannet-daemon debounce::tests::saved_file_is_scanned_with_both_names_of_its_directory`
- **Second fix.** With no unchanged neighbour, a renamed directory and a new one with a private file of that name gave the same files. A commit now stores the inode and creation time of each directory with a tracked, ignored file, which tell them apart. Cost: one `stat` for each such directory in a scan. Without a creation time, on Windows, or before the first commit that finds the file, the earlier evidence decides, and a removal gets its notice.
- **Test.** `crates/gannet-cli/tests/regressions/ignore/ignored_edit_in_renamed_directory_without_other_file_is_dropped.py`, and `ignored_edit_follows_only_its_own_directory.py` beside it
