# Bug: files2-4
"""OF-1, WD-8: a save during a blocked update is overwritten with no conflict if it equals a version that a colleague has superseded.

--control saves other bytes.
"""

from mount_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("permit.txt", "pending\n")
sync_devices(alice, bob)
alice.write_file(".permit.txt.swp", "the lock file of Vim")
for content in ("approved\n", "rejected\n"):
    bob.write_file("permit.txt", content)
    sync_devices(bob)
sync_devices(alice)
require_condition(alice.read_file("permit.txt") == b"pending\n", "the lock file must block the update")
saved_content = b"approved!\n" if IS_CONTROL else b"approved\n"
alice.write_file("permit.txt", saved_content)
(alice.directory / ".permit.txt.swp").unlink()
sync_devices(alice, bob)
report_result(
    saved_content in alice.read_files().values(),
    "Alice's save is in the file or a copy",
    f"{alice.read_files()}, status {alice.get_status()}",
)
