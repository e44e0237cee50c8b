# Bug: limits-4
"""Alice converts two CSV columns from inches to whole centimetres and sorts the records, while Bob appends one in inches.

The files merge with no question, so the columns have two units. --control: she rounds to two decimal places.
"""

from survey import *

RECORDS = [
    ("north", 1.1, 3.5),
    ("south", 3.2, 1.5),
    ("north", 2.3, 2.2),
    ("south", 2.9, 3.3),
    ("north", 1.0, 0.8),
    ("south", 3.5, 2.1),
    ("north", 3.2, 0.7),
    ("south", 2.2, 3.1),
]


def encode_table(records):
    return "".join(",".join(map(str, row)) + "\n" for row in [("site", "length", "width"), *records]).encode()


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: device.write("eggs.csv", encode_table(RECORDS)))
    converted = [(site, *(round(value * 2.54, 2 if IS_CONTROL else None) for value in values)) for site, *values in RECORDS]
    alice.write("eggs.csv", encode_table(sorted(converted)))
    bob.write("eggs.csv", encode_table([*RECORDS, ("south", 2.7, 1.5)]))
    sync_devices(alice, bob, alice)
    print("expected: a conflict\ngot:", list_files(alice), (alice.directory / "eggs.csv").read_text())
    return bool(list_conflicts(alice))


run_main(main)
