# files2-12: A socket with the name of a side file failed every sync

- **Found by** the independent tester of the fixes in working files.
- **How it showed.** With a socket `NAME-journal`, each sync exited 1 and `NAME` was never updated.
- **Cause.** Flushing a file opens its side files, and opening a socket fails with `ENXIO`.
- **Fix.** `Directory::open_file` reports that error as "not a regular file", as for a FIFO or a directory.
- **Test.** `crates/gannet-cli/tests/regressions/databases/socket_named_like_side_file_fails_every_sync.py`
