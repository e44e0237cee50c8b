# `complete` omitted open binary logs and locked databases

- **Found by** the independent tester of files and of clients (clients-4).
- **Showed.** The relay had no version of such a file at `complete`.
- **Cause.** A deferred path was queued again as an ordinary change, which `complete` does not await.
- **Fix.** A deferred path is outstanding work until a commit takes it. After 10 s the daemon prints `stalled` with `uncommitted`, so a continuous writer cannot keep a script waiting.
- **Tests.** `regressions/daemon/complete_event_omits_open_binary_log.py`, `regressions/databases/complete_omits_deferred_logs_and_databases.py`.
