# files-15: The daemon did not watch a drive that was mounted below the root

**Found by** the independent testers of working files and of the clients (clients-8).

**Symptom.** Saves on the drive waited for the hourly scan.

**Cause.** A mount sends no event, and only the root's identity was checked.

**Fix.** The identity includes the mounts below the root, and an unmount event renews the watch too. Cost: one read of the mount table every 2 s. Only Linux lists mounts.

**Test.** `crates/gannet-cli/tests/regressions/daemon/daemon_does_not_watch_mounted_drive.py` and `crates/gannet-cli/tests/regressions/daemon/daemon_does_not_watch_remounted_subdirectory.py`
