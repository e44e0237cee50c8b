# Bug: files-9
"""WD-13: a file is renamed while a colleague's edit has arrived but is not checked out, because the file was open.

The old name comes back with the edit, the renamed file lacks it, and no device lists a conflict.
--control leaves out the sync while the file is open.
"""

from mount_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("draft.txt", "first line\n")
sync_devices(alice, bob)
with open(alice.directory / "draft.txt", "r+"):
    bob.write_file("draft.txt", bob.read_file("draft.txt") + b"line of Bob\n")
    bob.run_command("sync")
    if not IS_CONTROL:
        alice.run_command("sync")
os.rename(alice.directory / "draft.txt", alice.directory / "final.txt")
sync_devices(alice, bob)
statuses = [device.get_status() for device in (alice, bob)]
report_result(all("conflict" in kinds for _, kinds in statuses), "both devices list a conflict", f"{statuses}, files {alice.read_files()}")
