# Bug: merge2-6
"""Alice converts two of three CSV columns from inches to rounded centimetres and sorts the records, while Bob appends one in inches.

The files merge with no question. --control: she does not sort.
"""

from survey import *

RECORDS = [
    ("north", 12.5, 3.1),
    ("south", 14.1, 4.2),
    ("north", 11.2, 3.6),
    ("south", 13.3, 2.9),
    ("north", 10.7, 2.3),
    ("south", 15.9, 4.7),
]


def encode_table(records):
    return "".join(",".join(map(str, row)) + "\n" for row in [("site", "length", "width"), *records]).encode()


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: device.write("eggs.csv", encode_table(RECORDS)))
    converted = [(site, *(round(value * 2.54, 1) for value in values)) for site, *values in RECORDS]
    alice.write("eggs.csv", encode_table(converted if IS_CONTROL else sorted(converted)))
    bob.write("eggs.csv", encode_table([*RECORDS, ("south", 12.9, 3.3)]))
    sync_devices(alice, bob, alice)
    print("expected: a conflict\ngot:", list_files(alice), (alice.directory / "eggs.csv").read_text())
    return bool(list_conflicts(alice))


run_main(main)
