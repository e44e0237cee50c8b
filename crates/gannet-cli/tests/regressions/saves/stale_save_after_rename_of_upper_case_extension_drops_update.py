# Bug: saves9-8
"""OF-8: one commit appends a row to DATA0001.CSV and renames it to final.csv. A stale save under the new name must keep that row.

With --control, the old extension is in lower case.
"""

from mount_driver import *

TABLE = b"plot,count\n" + b"".join(b"north-%d,%d\n" % (row, row * 7) for row in range(50))
UPDATE = b"colony-1,9001\n"
OLD_PATH = "DATA0001.csv" if IS_CONTROL else "DATA0001.CSV"
root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file(OLD_PATH, TABLE)
sync_devices(alice, bob)
buffer = bob.read_file(OLD_PATH)
alice.write_file(OLD_PATH, TABLE + UPDATE)
(alice.directory / OLD_PATH).rename(alice.directory / "final.csv")
sync_devices(alice, bob)
require_condition(UPDATE in bob.read_file("final.csv"), "the update did not arrive")
save_by_rename(bob.directory / "final.csv", buffer + b"tide,table\n")
sync_devices(bob, alice)
print("notices:", bob.get_json("status")["notices"])
has_update = UPDATE in b"".join(alice.read_files().values())
report_result(has_update, "Alice's row is in a file", has_update)
