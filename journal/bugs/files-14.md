# files-14: Temporary files held back all commits after a full scan was requested

**Found by** the independent testers of working files and of the clients (clients-9).

**Symptom.** No commit for 10 minutes.

**Cause.** A pending scan replaced the timers of all paths, and waited for a pause in all deletions.

**Fix.** Paths keep their timers beside a scan that deletions postpone. The deletion of a path that was just written or deleted, or has a temporary name and an earlier event, does not prolong the wait for deletions.

**Test.** `crates/gannet-cli/tests/regressions/daemon/temporary_files_stall_daemon_commits.py` and `crates/gannet-cli/tests/regressions/ignore/full_scan_stalls_commits_while_ignored_files_are_deleted.py`, and two tests in `crates/gannet-daemon/src/debounce.rs`
