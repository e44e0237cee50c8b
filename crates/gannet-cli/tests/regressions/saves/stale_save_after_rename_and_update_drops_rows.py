# Bug: files5-3
# Variants: --own-rename
"""OF-8: a file is updated, renamed and updated again. A stale save under the new name then drops both updates, with no notice.

With --own-rename, the device of the stale save does the rename. --control leaves the second update out.
"""

from mount_driver import *

ROWS = "".join(f"plot {index}: {index * 7} nests\n" for index in range(50))
root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("site/counts.txt", ROWS)
sync_devices(alice, bob)
buffer = bob.read_file("site/counts.txt")
alice.write_file("site/counts.txt", ROWS + "north cliff\n")
sync_devices(alice, bob)
renamer = bob if "--own-rename" in sys.argv else alice
(renamer.directory / "site").rename(renamer.directory / "site-4")
sync_devices(bob, alice, bob)
if not IS_CONTROL:
    alice.write_file("site-4/counts.txt", ROWS + "north cliff\nsouth beach\n")
sync_devices(alice, bob)
save_by_rename(bob.directory / "site-4/counts.txt", buffer + b"tide table\n")
sync_devices(bob, alice)
contents = alice.read_files().values()
actual = [any(text in content for content in contents) for text in (b"north cliff", b"tide table")]
report_result(all(actual), "both rows in a file", f"{actual}, notices {bob.get_json('status', expected=None)['notices']}")
