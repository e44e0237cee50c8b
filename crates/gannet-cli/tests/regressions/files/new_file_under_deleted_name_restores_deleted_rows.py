# Bug: files4-2
"""OF-9, WD-2: a new table under the name of a file whose deletion every device has received gets that file's rows back.

The new table shares only the header with any earlier version. --control gives it another name.
"""

from mount_driver import *

HEADER = "plot,species,count\n"
root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
bob.write_file("today.csv", HEADER)
sync_devices(bob, alice)
alice.write_file("today.csv", HEADER + "".join(f"north-{index},gull,{index * 7}\n" for index in range(10)))
sync_devices(alice, bob)
bob.write_file("archive/monday.csv", bob.read_file("today.csv"))
sync_devices(bob)
(bob.directory / "today.csv").unlink()
sync_devices(bob, alice)
require_condition(alice.list_files() == ["archive/monday.csv"], "alice did not receive the deletion")
name = "tuesday.csv" if IS_CONTROL else "today.csv"
table = HEADER + "".join(f"south-{index},tern,{index + 100}\n" for index in range(5))
bob.write_file(name, table)
sync_devices(bob, alice)
actual = (alice.list_files(), alice.read_file(name).decode())
expected = (["archive/monday.csv", name], table)
report_result(actual == expected, expected, actual)
