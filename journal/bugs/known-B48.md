# A reader's `sync` exited 1 while it had a local edit

- **Found by** the independent tester of the known issues.
- **Showed.** The pull was complete, and the exit status was 1.
- **Cause.** The refused commit was an error of the sync.
- **Fix.** It is a warning. The status still has `read_only`, and a daemon prints `stalled`.
- **Tests.** `regressions/files/reader_sync_fails_with_local_edit.py`.
