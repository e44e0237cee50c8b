# Bug: files-7
"""WD-6, ST-1: a tracked file that a rule matches is edited, and its directory is renamed before the next commit.

The edit is never committed, the file does not move on other devices, and the status is `safe`.
--control commits between the edit and the rename.
"""

from mount_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("site/elevation.tif", "version 1")
alice.write_file("site/notes.txt", "notes")
alice.run_command("commit")
alice.write_file(".gannetignore", "*.tif\n")
sync_devices(alice, bob)
alice.write_file("site/elevation.tif", "version 2, corrected")
if IS_CONTROL:
    alice.run_command("commit")
os.rename(alice.directory / "site", alice.directory / "site-4")
sync_devices(alice, bob, expected=(0, 1))
status = alice.get_status()
report_result(
    bob.read_file("site-4/elevation.tif") == b"version 2, corrected" or status[0] != "safe",
    "Bob has version 2 as site-4/elevation.tif, or Alice's status is not safe",
    f"Bob has {bob.read_files()}; Alice's status is {status}",
)
