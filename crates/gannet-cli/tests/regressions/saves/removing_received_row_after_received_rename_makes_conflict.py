# Bug: files5-5
# Variants: --cell
"""OF-9: after a colleague's rename, removing the only received CSV row gives a conflict copy, although the users take turns.

--cell reverts a received cell instead. --control leaves the rename out.
"""

from mount_driver import *

TABLE = "plot,species,count\n" + "".join(f"north-{index},gull,{index * 7}\n" for index in range(20))
UPDATE = TABLE.replace("gull,21", "gull,22") if "--cell" in sys.argv else TABLE + "south-1,tern,300\n"
root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("counts.csv", TABLE)
sync_devices(alice, bob)
bob.read_file("counts.csv")
alice.write_file("counts.csv", UPDATE)
sync_devices(alice, bob)
bob.read_file("counts.csv")
name = "counts.csv" if IS_CONTROL else "may.csv"
(alice.directory / "counts.csv").rename(alice.directory / name)
sync_devices(alice, bob)
require_condition(bob.read_file(name) == UPDATE.encode(), "bob did not receive the update")
bob.write_file(name, TABLE)
sync_devices(bob, alice, bob)
report_result(bob.list_files() == [name], [name], bob.list_files())
