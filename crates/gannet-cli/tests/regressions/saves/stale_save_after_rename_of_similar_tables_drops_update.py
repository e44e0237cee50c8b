# Bug: saves9-1
"""OF-8: one commit corrects a cell in each of 3 tables from one species list, and renames them. Stale saves must keep those corrections.

The tables differ in 3 of 500 rows. With --control, they share only their header.
"""

from mount_driver import *

INDEXES = range(3)


def create_table(index):
    prefix = f"site{index}-species" if IS_CONTROL else "species"
    return b"species,count\n" + "".join(f"{prefix}-{row},{100 + index if row in (3, 9, 12) else 0}\n" for row in range(500)).encode()


root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
for index in INDEXES:
    alice.write_file(f"site{index}.csv", create_table(index))
sync_devices(alice, bob)
buffers = [bob.read_file(f"site{index}.csv") for index in INDEXES]
for index in INDEXES:
    (alice.directory / f"site{index}.csv").unlink()
    alice.write_file(f"plot{index}.csv", create_table(index).replace(b"species-9,10", b"species-9,777"))
sync_devices(alice, bob)
for index in INDEXES:
    require_condition(b"species-9,777" in bob.read_file(f"plot{index}.csv"), f"plot{index}.csv lacks the correction")
    save_by_rename(bob.directory / f"plot{index}.csv", buffers[index] + b"tide,1\n")
sync_devices(bob, alice)
print("notices:", bob.get_json("status")["notices"])
content = b"".join(alice.read_files().values())
actual = [b"species-9,777%d\n" % index in content for index in INDEXES]
report_result(all(actual), "each correction is in a file", actual)
