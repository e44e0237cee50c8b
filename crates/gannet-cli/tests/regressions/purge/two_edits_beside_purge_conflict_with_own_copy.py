# Bug: purge9-2
"""MG-1: Carol appends a record in each of two offline commits, while Alice only runs `purge --keep-current`.

Carol gets a conflict between two equal files, both by herself, and Alice's file lacks the records. --control: Carol commits once.
"""

from membership import *


def append_rows(device, row_count):
    rows = b"".join(b"%s,%s\n" % (rng.randbytes(6).hex().encode(), rng.randbytes(60).hex().encode()) for _ in range(row_count))
    device.write("counts.csv", (device.read("counts.csv") or b"id,site\n") + rows)
    device.run("commit")


root, rng = set_up(), random.Random(1)
url, recovery_home, alice, carol = create_repository(root, Relay(root), {"carol": "writer"})
append_rows(alice, 600)
append_rows(alice, 1)
sync_devices(alice, carol)
for row_count in [2] if IS_CONTROL else [1, 1]:
    append_rows(carol, row_count)
expected_content = carol.read("counts.csv")
alice.run("purge", "counts.csv", "--keep-current", "--recovery-home", recovery_home)
sync_devices(*[alice, carol] * 4)
require(carol.read("counts.csv") == expected_content, "Carol's file changed")
tree = carol.get_tree()
report_result("Carol has only counts.csv", str({path: digest[:8] for path, digest in tree.items()}), list(tree) == ["counts.csv"])
