# files-22: A directory that a checkout failed to remove returned on every device

- **Found by** the independent tester of working files, as a lead.
- **How it showed.** After EIO, the next commit recorded the empty directory as new.
- **Cause.** The error was taken for "not empty".
- **Fix.** The directory stays a pending removal, which each checkout repeats.
- **Test.** `crates/gannet-cli/tests/regressions/files/failed_rmdir_returns_directory_everywhere.py`
