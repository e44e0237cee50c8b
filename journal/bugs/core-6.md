# One damaged index value stopped every repository

- **Found by** the independent tester of the core.
- **Showed.** `sync --all` sent nothing, and the daemon did not start.
- **Cause.** Five loops over the repositories ended at the first unreadable state.
- **Fix.** Each skips that repository, whose own exchange and worker report the error.
- **Tests.** `regressions/custody/damaged_index_row_stops_all_repositories.py`.
