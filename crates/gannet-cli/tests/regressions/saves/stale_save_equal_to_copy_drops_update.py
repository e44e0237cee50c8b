# Bug: known-B1
"""OF-8, WD-12: a stale save that equals a conflict copy, in the commit that deletes that copy, supersedes a later update.

Alice's editor holds her version of plan.txt when Carol's line arrives. She types Bob's value into the buffer, saves, and
deletes his copy. The commit takes that for a rename of the copy over the file. The manual states this case.
--control makes the save differ from the copy by one byte.
"""

from file_driver import *

CAROL_LINE = "Carol: the east landing is closed\n"
BODY = "".join(f"transect {index}: planned\n" for index in range(10))
root = create_root()
alice, bob, carol = create_team(root, Relay(root), ["alice", "bob", "carol"])
alice.write_file("plan.txt", "start: 06:00\n" + BODY)
sync_devices(alice, bob)
alice.write_file("plan.txt", "start: 07:00\n" + BODY)
bob.write_file("plan.txt", "start: 08:00\n" + BODY)
sync_devices(alice, carol, bob, alice)
(copy_path,) = alice.list_conflicts()[0]["copies"]
buffer = alice.read_file("plan.txt")

carol.write_file("plan.txt", carol.read_file("plan.txt") + CAROL_LINE.encode())
sync_devices(carol, alice)
require_condition((alice.directory / "plan.txt").stat().st_size > len(buffer), "Carol's update did not reach plan.txt")
alice.write_file("plan.txt", buffer.replace(b"07:00", b"08:01" if IS_CONTROL else b"08:00"))
(alice.directory / copy_path).unlink()
sync_devices(alice, bob, carol, alice)

holders = [device.name for device in (alice, bob, carol) if any(CAROL_LINE.encode() in content for content in device.read_files().values())]
report_result(
    len(holders) == 3, "every device has Carol's line, in the file or in a copy", f"it is on {holders}; Carol's status {carol.get_status()}"
)
