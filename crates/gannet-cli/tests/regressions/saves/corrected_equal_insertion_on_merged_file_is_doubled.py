# Bug: merge2-8
"""Alice and Bob append the same record to a merged CSV file, and Bob corrects one cell of it. The merge has both forms.

--control: the file that they edit is no merge, and Gannet asks.
"""

from survey import *

PATH = "counts.csv"


def append_record(device, record):
    device.write(PATH, (device.directory / PATH).read_bytes() + record)
    device.run("commit")


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: device.write(PATH, b"id,observer,species,count\nB1,js,gannet,1\n"))
    append_record(alice, b"A1,al,skua,2\n")
    if IS_CONTROL:
        sync_devices(alice, bob)
    append_record(bob, b"B2,bo,puffin,4\n")
    sync_devices(alice, bob, alice)
    for device in (alice, bob):
        append_record(device, b"X1,js,fulmar,30\n")
    bob.write(PATH, (bob.directory / PATH).read_bytes().replace(b"fulmar,30", b"fulmar,3"))
    sync_devices(alice, bob, alice)
    records = [line for line in (bob.directory / PATH).read_text().splitlines() if line.startswith("X1,")]
    print("expected: one X1 record, or a conflict\ngot on bob:", records, "conflicts:", len(list_conflicts(bob)))
    return len(records) == 1


run_main(main)
