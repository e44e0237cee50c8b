# The daemon never committed a repository whose path an earlier one had

- **Found by** the independent tester of clients.
- **Showed.** A repository was cloned to the path of a deleted one. In half of the cases its saves were never committed, and `complete` was printed.
- **Cause.** The schedule had one repository per path, the one with the greater id.
- **Fix.** Every repository of a path gets its events. The marker makes the commits of the others fail, which is logged once and reported as `stalled`.
- **Tests.** `regressions/daemon/daemon_never_commits_repository_at_reused_path.py`.
