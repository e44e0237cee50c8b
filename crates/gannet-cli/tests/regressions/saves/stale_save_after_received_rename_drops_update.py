# Bug: files2b-1
# Variants: --with-update
"""OF-8: after a colleague's rename of its directory, a stale save under the new path drops her row, with no notice.

With --with-update, the row and the rename arrive in one checkout. --control saves an edit of the update.
"""

from mount_driver import *

ROWS = "".join(f"plot {index}: {index * 7} nests\n" for index in range(50))
root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("site/counts.txt", ROWS)
sync_devices(alice, bob)
buffer = bob.read_file("site/counts.txt")
alice.write_file("site/counts.txt", ROWS + "north cliff\n")
sync_devices(alice)
if "--with-update" not in sys.argv:
    sync_devices(bob)
(alice.directory / "site").rename(alice.directory / "site-4")
sync_devices(alice, bob)
if IS_CONTROL:
    buffer = bob.read_file("site-4/counts.txt")
save_by_rename(bob.directory / "site-4/counts.txt", buffer + b"tide table\n")
sync_devices(bob, alice)
contents = alice.read_files().values()
actual = ([sum(text in content for content in contents) for text in (b"north cliff", b"tide table")], len(alice.list_conflicts()))
expected = ([1, 1], 0 if IS_CONTROL else 1)
report_result(actual == expected, f"row counts and conflict count {expected}", actual)
