# Bug: files3-12
"""OF-8, WD-11: after `state.sqlite` is deleted, a stale save drops a colleague's row with no notice.

--control keeps `state.sqlite`.
"""

from mount_driver import *

ROWS = "".join(f"plot {index}: {index * 7} nests\n" for index in range(50))
root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("counts.txt", ROWS)
sync_devices(alice, bob)
buffer = bob.read_file("counts.txt")
alice.write_file("counts.txt", ROWS + "alice found a colony at the north cliff\n")
sync_devices(alice, bob)
state_paths = list((bob.directory / ".gannet").glob("state.sqlite*"))
require_condition(state_paths, "Bob's directory has no state.sqlite")
for path in [] if IS_CONTROL else state_paths:
    path.unlink()
sync_devices(bob)
save_by_rename(bob.directory / "counts.txt", buffer + b"tide table checked by bob\n")
sync_devices(bob, alice)
has_row = any(b"north cliff" in content for content in alice.read_files().values())
report_result(
    has_row, "Alice's row in a file", f"row kept: {has_row}, notices: {bob.get_json('status')['notices']}, status: {bob.get_status()}"
)
