# Bug: files5-6
"""WD-6: a tracked, ignored file is saved by rename and its directory is renamed. It stays unedited under the old name elsewhere.

The only unchanged file is in a subdirectory that has not moved, but once had an editor's swap file. --control leaves that out.
"""

from mount_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("site/station.log", "first\n")
alice.write_file("site/notes/day.txt", "notes")
sync_devices(alice)
alice.write_file(".gannetignore", "*.log\n")
sync_devices(alice, bob)
# The swap file must be later than day.txt at any timestamp resolution.
time.sleep(2.2)
if not IS_CONTROL:
    alice.write_file("site/notes/.day.txt.swp", "swap")
    (alice.directory / "site/notes/.day.txt.swp").unlink()
save_by_rename(alice.directory / "site/station.log", b"first\nsecond\n")
(alice.directory / "site").rename(alice.directory / "site-4")
sync_devices(alice, alice, bob)
report_result(bob.read_files() == alice.read_files(), alice.read_files(), bob.read_files())
