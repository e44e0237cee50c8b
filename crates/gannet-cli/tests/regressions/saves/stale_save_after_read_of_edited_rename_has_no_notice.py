# Bug: limits-2
# Variants: --unread
"""OF-8: one commit appends a row to a table and renames it. An indexer reads it, and a stale save under the new name corrects a cell.

The row must stay in a file, and a notice must name it. With --unread it need only stay. --control saves an edit of the update, which gets no notice.
"""

from mount_driver import *

TABLE = b"plot,count\n" + b"".join(b"north-%d,%d\n" % (row, row * 7) for row in range(50))
root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("draft.csv", TABLE)
sync_devices(alice, bob)
buffer = bob.read_file("draft.csv")
(alice.directory / "draft.csv").unlink()
alice.write_file("final.csv", TABLE + b"colony,9001\n")
sync_devices(alice, bob)
if "--unread" not in sys.argv:
    update = bob.read_file("final.csv")
save_by_rename(bob.directory / "final.csv", (update if IS_CONTROL else buffer).replace(b"north-3,21", b"north-3,22"))
sync_devices(bob, alice)
has_row = any(b"colony,9001" in content for content in alice.read_files().values())
actual = (has_row, "colony,9001" in str(bob.get_json("status", expected=None)["notices"]))
expected = (True, False) if len(sys.argv) > 1 else (True, True)
report_result(actual == expected, f"whether a file and a notice have the row: {expected}", actual)
