# A `sync` beside the daemon erased a want

- **Found by** the independent tester of the core.
- **Showed.** The daemon printed `complete` and did not fetch a file.
- **Cause.** Wants that were computed from an older tree replaced all stored ones.
- **Fix.** Stored wants are dropped only if the history and the selection are unchanged after they were read. A daemon that has waiting files and no want computes them again, and does not print `complete`.
- **Tests.** `regressions/daemon/sync_beside_daemon_drops_wanted_file.py`.
