# Bug: merge-14
"""Two devices append records to an empty CSV file with no header. The merge joins their first records into one line.

--control: the common version already has one record.
"""

from survey import *

BASE = ["2027-01-08,carol,gannet,1"] if IS_CONTROL else []
RECORDS = {
    "alice": ["2027-01-09,alice,gannet,12", "2027-01-09,alice,shag,3"],
    "bob": ["2027-01-09,bob,gannet,7", "2027-01-10,bob,fulmar,9"],
}


def encode_lines(lines):
    return "".join(line + "\n" for line in lines).encode()


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: device.write("log.csv", encode_lines(BASE)))
    for device in (alice, bob):
        device.write("log.csv", encode_lines(BASE + RECORDS[device.root.name]))
    sync_devices(alice, bob, alice)
    expected, actual = sorted(BASE + RECORDS["alice"] + RECORDS["bob"]), (alice.directory / "log.csv").read_text().splitlines()
    print("expected: a conflict, or", expected)
    print("got:", actual, "conflicts:", len(list_conflicts(alice)))
    return bool(list_conflicts(alice)) or sorted(actual) == expected


run_main(main)
