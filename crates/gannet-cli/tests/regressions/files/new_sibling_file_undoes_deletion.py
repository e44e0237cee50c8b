# Bug: files4-1
"""OF-9: deleting a file in the commit that adds another one with the same CSV header gives a conflict, and undoes the deletion.

The users take turns, and nothing is renamed. --control commits the deletion before the new file exists.
"""

from harness import *

HEADER = "plot,species,count\n"
root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
bob.write_file("day1.csv", HEADER)
sync_devices(bob, alice)
alice.write_file("day1.csv", HEADER + "".join(f"north-{index},gull,{index * 7}\n" for index in range(10)))
sync_devices(alice, bob)
require_condition(b"north-9" in bob.read_file("day1.csv"), "bob did not receive the rows")
(bob.directory / "day1.csv").unlink()
if IS_CONTROL:
    sync_devices(bob)
bob.write_file("day2.csv", HEADER + "".join(f"south-{index},tern,{index + 100}\n" for index in range(5)))
sync_devices(bob, alice)
actual = [(device.list_files(), device.get_status()) for device in (alice, bob)]
expected = [(["day2.csv"], ("safe", []))] * 2
report_result(actual == expected, expected, actual)
