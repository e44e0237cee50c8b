# Bug: files3-7
"""WD-6: files-7 remains if the unchanged files of the renamed directory are all in its subdirectories.

--control puts the unchanged file directly in the renamed directory.
"""

from mount_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("site/station.log", "first")
alice.write_file("site/photo.jpg" if IS_CONTROL else "site/photos/photo.jpg", "photo")
sync_devices(alice)
alice.write_file(".gannetignore", "*.log\n")
# A commit trusts only metadata from before the current tick of the file system's clock.
time.sleep(0.1)
sync_devices(alice, bob, alice)
save_by_rename(alice.directory / "site/station.log", b"second")
(alice.directory / "site").rename(alice.directory / "site-4")
sync_devices(alice, bob)
report_result(bob.read_files() == alice.read_files(), alice.read_files(), f"{bob.read_files()}, alice is {alice.get_status()}")
