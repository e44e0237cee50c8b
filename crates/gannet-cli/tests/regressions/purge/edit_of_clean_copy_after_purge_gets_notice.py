# Bug: saves9-4
"""OF-9: Alice purges a table and adds a clean copy under another name. Bob's correction of that copy must get no notice.

With --control, Bob receives the purge before the copy.
"""

from mount_driver import *

TABLE = b"plot,count\n" + b"".join(b"north-%d,%d\n" % (row, row * 7) for row in range(900))
root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("counts.csv", TABLE + b"nest,57.8123 -8.5741\n")
sync_devices(alice, bob)
bob.read_file("counts.csv")
alice.run_command("purge", "counts.csv")
if IS_CONTROL:
    sync_devices(alice, bob)
alice.write_file("clean.csv", TABLE)
sync_devices(alice, bob)
for device in (alice, bob):
    device.run_command("release", "approve", "--all")
save_by_rename(bob.directory / "clean.csv", bob.read_file("clean.csv").replace(b"north-3,21\n", b"north-3,22\n"))
sync_devices(bob, alice)
notices = bob.get_json("status")["notices"]
report_result(not notices, "no notice", notices)
