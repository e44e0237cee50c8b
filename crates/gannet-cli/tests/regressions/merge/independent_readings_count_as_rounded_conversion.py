# Bug: files7-5
"""Alice replaces April's 400 temperatures, around 8, with May's independent ones, around 14. Bob appends a record.

The merge is refused: "alice multiplied its values by one factor". --control: May's are around 10.
"""

import random

from survey import *

PATH = "temperatures.csv"


def create_table(month, mean):
    rng = random.Random(month)
    rows = (
        f"2026-{month:02}-{index // 24 + 1:02}T{index % 24:02},{rng.choice('NSEW')},{rng.gauss(mean, mean / 4):.1f}\n"
        for index in range(400)
    )
    return ("time,wind,temperature\n" + "".join(rows)).encode()


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: device.write(PATH, create_table(4, 8)))
    alice.write(PATH, create_table(5, 10 if IS_CONTROL else 14))
    bob.write(PATH, create_table(4, 8) + b"2026-04-30T00,N,9.1\n")
    sync_devices(alice, bob)
    print("expected: no conflict\ngot:", format_output(bob.run("conflicts")))
    return not list_conflicts(bob)


run_main(main)
