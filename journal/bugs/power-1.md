# power-1: Power loss deleted committed rows of a WAL database everywhere

- **Found by** the independent tester of power loss.
- **How it showed.** 20 committed and held rows left both devices after one power loss, with the verdict `safe`.
- **Cause.** A commit flushed the main file and not the log that it had read, so the rolled-back database was an edit of the saved version.
- **Fix.** `Workdir::sync_paths` flushes each file's `-wal`, main file, `-journal` and directories before the operation is written. It no longer guesses from the change time which files are recent. Cost: where there is no `syncfs` (Windows, macOS, FUSE, network drives), one fsync per committed file.
- **Test.** `crates/gannet-cli/tests/regressions/faults/committed_wal_rows_are_deleted_everywhere.py`
