# Bug: flush-1
# Requires: mkfs.ext4 mkfs.exfat mount.exfat-fuse
"""A checkout of over 32 files relies on syncfs, which the kernel does not pass to a FUSE server (BR-7, WD-7).

The server's image is on a disk that loses power at the checkout's first flush of its state after the journal's removal.
No file of a finished checkout may be damaged, and no damage may reach the author.
With --control, the checkout has 30 files, each of which gets its own fsync.
"""
