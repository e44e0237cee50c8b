# `complete` omitted a database that was skipped because of its log

- **Found by** the independent tester of the fixes of completion and retries.
- **Showed.** After an open WAL database was renamed, the daemon printed `complete`, and no relay had its last row.
- **Cause.** Such a path is neither an error nor deferred, so the worker saw no problem.
- **Fix.** It is the problem `skipped`. Each later commit of the daemon examines those paths too, so a save of another file does not end the problem.
- **Tests.** `regressions/databases/complete_omits_database_with_unreadable_log.py`, `regressions/databases/skipped_database_stalls_later_syncs.py`.
