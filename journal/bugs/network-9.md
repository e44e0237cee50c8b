# network-9: A daemon that starts while a mount hangs commits nothing (open)

**Found by** the fixer of [network-8](network-8.md).

**Symptom.** No repository is committed until that file system answers or is unmounted.

**Cause.** The first watch of each working directory is set up on the thread that schedules all commits.

**Not fixed.** Skipping a directory after 1 s, as later checks do, would also skip a slow disk, and the daemon would report `complete` before its first scan. A fix needs a state for a directory that was never scanned.

**Test.** `crates/gannet-cli/tests/regressions/daemon/hung_mount_blocks_start_of_daemon.py`, expected to fail.
