# A bare `sync` exited 0 although selected files did not fit

- **Found by** the independent tester of clients.
- **Showed.** `files_pending` was 0.
- **Cause.** No want was taken to mean no missing file, and files that do not fit have no want.
- **Fix.** The computation of wants also returns the number of such files.
- **Tests.** `regressions/daemon/bare_sync_succeeds_although_files_do_not_fit.py`.
