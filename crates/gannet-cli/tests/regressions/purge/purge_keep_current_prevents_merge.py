# Bug: known-B22
"""MG-1, OF-9: `purge --keep-current` turns a colleague's concurrent appended row into a conflict, although nobody else edited.

The purge commits the current delta again, and releases the equal version on which Bob's edit is based.
The manual states this case. --control leaves out the purge.
"""

import random

from file_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
generator = random.Random(1)
content = "ring,site\n" + "".join(f"R{index:05},{generator.randbytes(8).hex()}\n" for index in range(3000))
for row in ("", "A00001,north\n"):
    content += row
    alice.write_file("rings.csv", content)
    sync_devices(alice, bob)
bob.write_file("rings.csv", bob.read_file("rings.csv") + b"B00001,east\n")
if not IS_CONTROL:
    print("purge:", alice.run_command("purge", "rings.csv", "--keep-current").text)
sync_devices(alice, bob, alice, bob, alice, expected=(0, 3))

conflicts = [[conflict.get("reason") for conflict in device.list_conflicts()] for device in (alice, bob)]
has_row = b"B00001" in alice.read_file("rings.csv")
if any(conflicts):
    print("resolve --merge:", alice.run_command("resolve", "rings.csv", "--merge", expected=None).text)
report_result(
    has_row and not any(conflicts),
    "rings.csv has Bob's row on both devices, with no conflict",
    f"Alice's rings.csv has it: {has_row}; conflicts on Alice's and Bob's devices: {conflicts}",
)
