# files-16: The daemon missed a transaction that followed the application's slow fsync

**Found by** the independent tester of working files.

**Symptom.** The last row waited for the next write or the hourly scan.

**Cause.** A transaction becomes visible through the mapped index of the log, which raises no event.

**Fix.** Before its snapshots, a commit lists the databases whose write lock is held and whose log has a commit beyond what the index shows. The daemon examines those again. It needs a platform that reports byte locks, which macOS is not.

**Test.** `crates/gannet-cli/tests/regressions/databases/daemon_misses_transaction_after_slow_fsync.py`
