# Bug: merge3-15
"""MG-1: Alice appends a record and runs `purge --keep-current`, while Bob appends one offline.

Bob has the merged file, and Alice a conflict that no sync ends. --control: she does not purge.
"""

import random

from survey import *


def main():
    rng = random.Random(1)
    records = ("tag,note\n" + "".join(f"T{index},{rng.randbytes(12).hex()}\n" for index in range(400))).encode()
    alice, bob = start_team(["alice", "bob"], lambda device: device.write("nests.csv", records))
    alice.write("nests.csv", records + b"A,gull\n")
    alice.run("commit")
    if not IS_CONTROL:
        alice.run("purge", "nests.csv", "--keep-current")
    bob.write("nests.csv", records + b"B,tern\n")
    sync_devices(*[alice, bob] * 3)
    conflict_counts = [len(list_conflicts(device)) for device in (alice, bob)]
    print(f"expected conflict counts: [0, 0]\ngot: {conflict_counts}")
    return conflict_counts == [0, 0]


run_main(main)
