# Bug: files2b-2
"""OF-9: after a committed rename, removing the only received CSV row gives a conflict copy, although the users take turns.

--control leaves the rename out, and gets only a notice.
"""

from mount_driver import *

TABLE = "plot,species,count\n" + "".join(f"north-{index},gull,{index * 7}\n" for index in range(20))
root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("counts.csv", TABLE)
sync_devices(alice, bob)
bob.read_file("counts.csv")
alice.write_file("counts.csv", TABLE + "south-1,tern,300\n")
sync_devices(alice, bob)
require_condition(b"tern" in bob.read_file("counts.csv"), "bob did not receive the row")
name = "counts.csv" if IS_CONTROL else "may.csv"
(bob.directory / "counts.csv").rename(bob.directory / name)
sync_devices(bob)
bob.write_file(name, TABLE)
sync_devices(bob, alice, bob)
report_result(bob.list_files() == [name], [name], bob.list_files())
