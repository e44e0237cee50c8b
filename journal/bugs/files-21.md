# files-21: A rename whose new name was skipped deleted the old name

- **Found by** the independent tester of working files.
- **How it showed.** The colleague had the file under neither name.
- **Cause.** Deletions took no account of skipped files.
- **Fix.** A deletion waits while a skipped file has its inode, or is untracked and has its name. Cost: an unrelated skipped file can delay a deletion.
- **Test.** `crates/gannet-cli/tests/regressions/files/rename_with_skipped_target_deletes_file.py`
