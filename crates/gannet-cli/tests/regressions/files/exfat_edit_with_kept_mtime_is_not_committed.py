# Bug: known-B12
# Variants: --below-root
# Requires: mkfs.exfat mount.exfat-fuse
"""ST-1: on exFAT, `status` omits an edit that keeps size and mtime, and no sync commits it.

The file is one that this device wrote. --below-root mounts the drive inside the working directory. --control lets the mtime change.
"""

from file_driver import *

root = create_root(has_mounts=True)
is_below_root = "--below-root" in sys.argv
if not is_below_root:
    mount_exfat(root / "alice/work")
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
if is_below_root:
    alice.write_file(".gannetignore", "*.img\n")
    mount_exfat(alice.directory / "card")
path, content = alice.directory / "card/photo.raw", os.urandom(300_000)
alice.write_file("card/photo.raw", content)
# Metadata with an mtime in the past is trusted at once.
os.utime(path, (1_700_000_000, 1_700_000_000))
sync_devices(alice, bob, alice)
require_condition(alice.get_status()[0] == "safe", f"the status before the edit is {alice.get_status()}")
with open(path, "r+b") as file:
    file.write(b"edited")
if not IS_CONTROL:
    os.utime(path, (1_700_000_000, 1_700_000_000))
status = alice.get_status()
sync_devices(alice, bob)
is_received = bob.read_file("card/photo.raw") == b"edited" + content[6:]
report_result("uncommitted" in status[1] and is_received, "the status lists the edit, and Bob gets it", f"{status=}, {is_received=}")
