# Bug: files3-12
# Variants: --rename-first
"""OF-8: a stale save drops a colleague's row, with no notice, if its directory is renamed before the commit.

With --rename-first the rename is committed before the save. --control leaves the rename out.
"""

from mount_driver import *

ROWS = "".join(f"plot {index}: {index * 7} nests\n" for index in range(50))
root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("site/counts.txt", ROWS)
sync_devices(alice, bob)
buffer = bob.read_file("site/counts.txt")
alice.write_file("site/counts.txt", ROWS + "alice found a colony at the north cliff\n")
sync_devices(alice, bob)
directory, new_directory = bob.directory / "site", bob.directory / ("site" if IS_CONTROL else "site-4")
if "--rename-first" in sys.argv:
    directory = directory.rename(new_directory)
    sync_devices(bob)
save_by_rename(directory / "counts.txt", buffer + b"tide table checked by bob\n")
directory.rename(new_directory)
sync_devices(bob, alice)
has_row = any(b"north cliff" in content for content in alice.read_files().values())
notices = bob.get_json("status", expected=None)["notices"]
report_result(
    has_row or "north cliff" in str(notices),
    "alice's row in a file, or a notice that names it",
    f"row kept: {has_row}, notices {notices}, files {alice.list_files()}, status {bob.get_status()}",
)
