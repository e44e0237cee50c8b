# network-8: A hung mount stopped the commits of every repository

**Found by** the independent tester of the clients, by reading, and then reproduced with a FUSE mount that no process serves.

**Symptom.** While one working directory's file system did not answer, the daemon committed nothing anywhere.

**Cause.** The thread that schedules all commits opens each working directory every 2 s.

**Fix.** Another thread opens them first. A directory that has not answered within 1 s is skipped until it does.

**Limit.** The first watch of a directory is never skipped, since a sync must not be complete before its first scan. So a daemon that starts while a mount hangs still waits for it ([network-9](network-9.md)). Each hung directory can also occupy one of the six threads for passes ([network7-3](network7-3.md)).

**Test.** `crates/gannet-cli/tests/regressions/daemon/hung_mount_stops_other_repositories.py`
