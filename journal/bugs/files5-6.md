# files5-6: A former swap file in a subdirectory makes a directory rename drop an ignored file's edit

- **Found by** the fifth independent tester of working files.
- **How it showed.** The edit of a tracked, ignored file was never synced, with an `ignored_files_kept` notice.
- **Cause.** `has_kept_parent` takes any later ctime of a subdirectory as a move, but creating or deleting an entry changes it too.
- **Fix.** The directory is recognized by its own inode and creation time: see [files2-8](files2-8.md).
- **Test.** `crates/gannet-cli/tests/regressions/ignore/swap_file_in_subdirectory_drops_ignored_edit.py`
