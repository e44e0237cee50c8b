# files2-1: A daemon in its own mount namespace stopped committing a drive

- **Found by** the independent tester of the fixes in working files.
- **How it showed.** After a command in a shell and one deletion, the daemon of `gannet@.service` committed nothing on a drive below the root.
- **Cause.** The fix of files-5 compared mount ids, which differ between mount namespaces for one mounted file system.
- **Fix.** A block device is identified by its number, its medium's sequence number, its file system id and the root inode, which no namespace changes. Any other mount keeps its mount id, which is compared only within one namespace. Otherwise a file must have its inode and change time, as on kernels without ids.
- **Test.** `crates/gannet-cli/tests/regressions/daemon/daemon_in_mount_namespace_stops_committing_drive.py`
