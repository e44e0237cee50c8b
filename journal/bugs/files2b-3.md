# files2b-3: A colleague's rename of a directory published the ignored files that stayed behind

- **Found by** the third independent tester of working files, as a lead.
- **How it showed.** A private file reached every device.
- **Cause.** The checkout removed the directory's `.gannetignore`, and the next commit found its files unignored.
- **Fix.** If nothing of the directory is left in the tree, that removal waits, as "not updated", while an untracked file there depends on those rules. [files5-1](files5-1.md) dropped the first condition.
- **Test.** `crates/gannet-cli/tests/regressions/ignore/received_directory_rename_publishes_ignored_files.py`
