# Bug: files-22
# Requires: strace
"""WD-4: a directory that a checkout fails to remove is committed as the user's, and returns on every device.

strace fails each removal in the root of Bob's directory with EIO, during one sync. --control fails none.
"""

from mount_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("old/notes.txt", "notes")
alice.write_file("kept.txt", "kept")
sync_devices(alice, bob)
shutil.rmtree(alice.directory / "old")
sync_devices(alice)
prefix = ("strace", "-f", "-o", "/dev/null", "-P", bob.directory, "-e", "inject=unlinkat:error=EIO")
bob.run_command("sync", expected=None, prefix=() if IS_CONTROL else prefix)
require_condition(bob.list_files() == ["kept.txt"], f"Bob has {bob.list_files()}")
require_condition(IS_CONTROL or (bob.directory / "old").exists(), "the removal did not fail")
sync_devices(bob, alice)
names = [device.name for device in (alice, bob) if (device.directory / "old").exists()]
report_result(names == [], "no device has the directory", names)
