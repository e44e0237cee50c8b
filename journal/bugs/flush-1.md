# flush-1: A large checkout was not flushed on a FUSE or network mount

- **Found by** reading the code, and then reproduced with `bindfs` over an ext4 image that loses power.
- **How it showed.** Of 40 received photos, 34 were empty after power loss, and the next sync committed that for every device.
- **Cause.** Above 32 files or directories, a checkout relied on `syncfs`, which the kernel does not pass to such a server. Only a commit checked the file system, against a list of remote types.
- **Fix.** One type, `Flush`, decides for commits, staged files and renames. It trusts `syncfs` only on ext4, XFS, Btrfs, F2FS and tmpfs, since Linux 5.17. Everywhere else each file gets an fsync ([shared flushes](../../journal/shared-flushes.md)).
- **Test.** `crates/gannet-cli/tests/regressions/faults/large_checkout_on_fuse_is_emptied_everywhere.py`
