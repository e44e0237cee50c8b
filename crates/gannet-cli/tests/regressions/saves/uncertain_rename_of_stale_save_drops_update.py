# Bug: files3-12
# Variants: --in-place
"""OF-8: an indexer reads an update, an editor saves a stale buffer by rename, and the file is renamed. Only a notice names the row.

A new file from the same template gives the same bytes (files4-1). With --in-place the inode proves the rename.
--control leaves the update unread.
"""

from mount_driver import *

ROWS = "".join(f"plot {index}: {index * 7} nests\n" for index in range(50))
root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("site/counts.txt", ROWS)
sync_devices(alice, bob)
path = bob.directory / "site/counts.txt"
buffer = path.read_bytes()
alice.write_file("site/counts.txt", ROWS + "north cliff\n")
sync_devices(alice, bob)
if not IS_CONTROL:
    path.read_bytes()
(pathlib.Path.write_bytes if "--in-place" in sys.argv else save_by_rename)(path, buffer + b"tide table\n")
path.parent.rename(bob.directory / "site-4")
sync_devices(bob, alice)
require_condition(
    bob.list_conflicts() or "north cliff" in str(bob.get_json("status", expected=None)["notices"]),
    "no conflict, and no notice names the row",
)
report_result(any(b"north cliff" in content for content in alice.read_files().values()), "alice's row in a file", alice.list_files())
