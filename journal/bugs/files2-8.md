# files2-8: An edit of a tracked, ignored file was still dropped by a directory rename

- **Found by** the independent tester of the fixes in working files.
- **How it showed.** After a save by rename, or under a daemon, the colleague kept the old content.
- **Cause.** A save by rename changes the inode. The daemon scanned the saved file's old path before the directory's two names.
- **Fix.** A tracked file with another path and its recorded change time proves that its directory was renamed, and ignored files below that directory move with it. The daemon scans a saved file together with its renamed directory, and both names of a rename together although their events arrive apart. A file that is saved by rename and moved with no unchanged neighbour cannot be told from a new, ignored one, and counts as removed, with the notice.
- **Test.** `crates/gannet-cli/tests/regressions/files/ignored_tracked_edit_is_dropped_by_daemon_or_atomic_save.py`, `gannet-workdir tests::renames::ignored_file_follows_only_a_renamed_directory`, `gannet-daemon debounce::tests::saved_file_is_scanned_with_both_names_of_its_directory`
- **Still open.** That last case: saving `site/sonde.raw` by rename and renaming `site`, and deleting `site` and writing a private `site-4/sonde.raw`, give the same files with new inodes. Only the inode of each directory, which no record has, could separate them. Expected to fail: `crates/gannet-cli/tests/regressions/files/ignored_edit_in_renamed_directory_without_other_file_is_dropped.py`.
- **Also open** if the unchanged files are only in subdirectories whose ctime is later than their files', and so may have moved ([files4-3](files4-3.md)).
