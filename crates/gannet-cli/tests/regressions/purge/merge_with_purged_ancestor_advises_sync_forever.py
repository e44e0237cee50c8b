# Bug: merge3-15
"""Alice appends a record and runs `purge --keep-current`, while Bob appends one offline.

On her device `resolve --merge` exits 3 with "run `gannet sync` to fetch it" after any number of syncs.
--control: she does not purge.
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
    for _ in range(3):
        sync_devices(alice, bob, alice)
        if not list_conflicts(alice):
            return True
        result = alice.run("resolve", "nests.csv", "--merge", expected=(0, 1, 3))
    print(f"expected: a merge, or exit 1\ngot: {format_output(result)}\non bob: {format_output(bob.run('conflicts'))}")
    return result.returncode != 3


run_main(main)
