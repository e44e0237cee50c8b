# Bug: files10-1
"""OF-8: one commit corrects a recent row of draft.csv, renames it, and deletes its backup. A stale save must keep the correction.

With --control, there is no backup.
"""

from mount_driver import *

TABLE = b"plot,count\n" + b"".join(b"north-%d,%d\n" % (row, row * 7) for row in range(500))
RECENT_ROWS = b"".join(b"south-%d,%d\n" % (row, row * 3) for row in range(10))
CORRECTION = b"south-4,9001\n"
root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("draft.csv", TABLE + RECENT_ROWS)
if not IS_CONTROL:
    alice.write_file("backup.csv", TABLE)
sync_devices(alice, bob)
buffer = bob.read_files()["draft.csv"]
alice.write_file("draft.csv", buffer.replace(b"south-4,12\n", CORRECTION))
(alice.directory / "draft.csv").rename(alice.directory / "final.csv")
(alice.directory / "backup.csv").unlink(missing_ok=True)
sync_devices(alice, bob)
require_condition(CORRECTION in bob.read_file("final.csv"), "the correction did not arrive")
save_by_rename(bob.directory / "final.csv", buffer + b"tide,1\n")
sync_devices(bob, alice)
print("notices:", bob.get_json("status")["notices"])
has_correction = CORRECTION in b"".join(alice.read_files().values())
report_result(has_correction, "Alice's correction is in a file", has_correction)
