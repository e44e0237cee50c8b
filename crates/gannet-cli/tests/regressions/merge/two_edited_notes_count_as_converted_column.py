# Bug: merge4-10
"""Alice rewrites the only two notes in a CSV file of 20 records. Bob appends a record with a note.

The merge is refused, since Alice "changed the notation" of the column.
--control: Alice rewrites one note.
"""

from survey import *

NOTES = {2: "revisit 3/6", 7: "revisit 5/6"}


def encode_table(notes):
    records = (f"site-{chr(97 + index)},{index % 4},{notes.get(index, '')}\n" for index in range(20))
    return ("site,eggs,note\n" + "".join(records)).encode()


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: device.write("nests.csv", encode_table(NOTES)))
    alice.write("nests.csv", encode_table({2: "chick seen 4/6", 7: NOTES[7] if IS_CONTROL else "nest empty 6/6"}))
    bob.write("nests.csv", encode_table(NOTES) + b"site-z,1,wet\n")
    sync_devices(alice, bob, alice)
    reasons = [conflict["reason"] for conflict in list_conflicts(alice)]
    print(f"expected: no conflict\ngot: {reasons}")
    return not reasons


run_main(main)
