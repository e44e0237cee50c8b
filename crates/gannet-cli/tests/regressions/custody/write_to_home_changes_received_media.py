# Bug: media14-3
# Variants: --tmpfs --chmod --partial-backup
# Requires: mkfs.btrfs
"""Copying a backup over the home in place undoes an uncommitted edit of a received photograph, which was a hard link of a file there.

The device is on Btrfs, or with --tmpfs on a file system without clones. With --chmod, `chmod -R` of the home makes the photograph
executable for everyone. With --partial-backup the backup has truncated media, as during a download, which replaces the unedited photograph.
With --control nothing writes to the home.
"""

from file_driver import *

root = create_root(has_mounts=True)
mount_tmpfs(root / "bob", "size=256m") if "--tmpfs" in sys.argv else mount_btrfs(root / "bob")
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
expected = os.urandom(3_000_000)
alice.write_file("a.jpg", expected)
sync_devices(alice, bob)
subprocess.run(["cp", "-a", bob.home, root / "backup"], check=True)
if "--partial-backup" in sys.argv:
    for path in (root / "backup").glob("blocks/media/*/*"):
        os.truncate(path, 1_000_000)
elif "--chmod" not in sys.argv:
    expected = expected[:1_500_000] + b"edited" + expected[1_500_006:]
    with open(bob.directory / "a.jpg", "r+b") as file:
        file.write(expected)
if not IS_CONTROL:
    command = ["chmod", "-R", "700", bob.home] if "--chmod" in sys.argv else ["cp", "-Rp", f"{root}/backup/.", bob.home]
    subprocess.run(command, check=True)
sync_devices(bob, alice)
states = [(device.read_file("a.jpg") == expected, os.access(device.directory / "a.jpg", os.X_OK)) for device in (bob, alice)]
report_result(
    states == [(True, False)] * 2, "both devices have the last content, not executable", f"(has content, is executable): {states}"
)
