# network7-3: A hung mount still stops a daemon's other repositories in two cases (open)

**Found by** the independent tester of the network fixes. The rest of [network-8](network-8.md), beside [network-9](network-9.md).

**Symptom.** Nothing is committed or checked out until the file system answers, if six working directories on it each receive a change, or if it is mounted below a working directory. Release 0.3.0 passes the second case.

**Cause.** Each blocked pass keeps one of the six threads for passes. A new mount below a working directory renews its watch, which walks the tree on the thread that schedules all commits; the probe opens only the root.

**Not fixed.** Both also occur without the fix of network-8, so undoing that gains nothing. More threads only move the limit, and a probe of each inner mount is a further timeout. Not renewing the watch would miss the edits on a drive that is mounted there. A fix needs watches that are set up on another thread, as network-9 does, and was not attempted.

**Test.** `crates/gannet-cli/tests/regressions/daemon/hung_mount_occupies_all_worker_threads.py`, also with `--subdirectory`, expected to fail.
