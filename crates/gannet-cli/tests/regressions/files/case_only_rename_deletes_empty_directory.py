# Bug: leads-16
# Requires: ntfs-3g mount.exfat-fuse
# Variants: --exfat
"""WD-9, WD-1: a device on `lowntfs-3g -o ignore_case` receives a case-only rename of an empty directory, and deletes the directory everywhere.

Needs ntfs-3g. --exfat uses exfat-fuse, which passes. --control renames the directories to other names.
"""

import sys

from merge_driver import *

RENAMES = {"plots": "Areas", "Samples": "cores"} if IS_CONTROL else {"plots": "Plots", "Samples": "samples"}
root = create_root()
relay = Relay(root)
mount_image(root / "drive", "exfat" if "--exfat" in sys.argv else "ntfs")
alice, bob = create_team(root, relay, {"bob": "writer"}, {"bob": root / "drive/work"})
alice.write_file("readme.txt", "readme\n")
for name in RENAMES:
    (alice.directory / name).mkdir()
sync_devices(alice, bob)
for old_name, new_name in RENAMES.items():
    (alice.directory / old_name).rename(alice.directory / new_name)
for _ in range(3):
    # The delay exceeds the 1 s lifetime of FUSE's name cache.
    time.sleep(3)
    sync_devices(alice, bob, alice, expected=None)
expected_names = sorted(name.lower() for name in RENAMES.values())
names = {
    device.name: sorted(path.name.lower() for path in device.directory.iterdir() if path.is_dir() and path.name != ".gannet")
    for device in (alice, bob)
}
report_result(
    all(actual == expected_names for actual in names.values()),
    f"both devices have {expected_names}, in any letter case",
    f"{names}, verdicts={alice.get_verdict(), bob.get_verdict()}",
)
