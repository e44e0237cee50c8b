# Bug: merge2-4
"""Two users append to a comma-separated log in which each line has one `|` inside a cell. One new record has none.

The base is read with the delimiter `|` and that version with `,`, so the merge is refused with no choice.
--control: the cells have `+` instead of `|`.
"""

from survey import *

FLAGS = "OK+GPS" if IS_CONTROL else "OK|GPS"
BASE = f"2027-01-01T10:00,12.5,3.1,{FLAGS}\n2027-01-01T11:00,12.7,3.0,{FLAGS}\n"
RECORDS = ["2027-01-01T12:00,12.6,3.2,OK", f"2027-01-01T13:00,12.4,3.3,{FLAGS}"]


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: device.write("log.csv", BASE.encode()))
    for device, record in zip((alice, bob), RECORDS):
        device.write("log.csv", f"{BASE}{record}\n".encode())
    sync_devices(alice, bob, alice)
    if list_conflicts(alice):
        print(format_output(alice.run("resolve", "log.csv", "--merge", expected=None)))
    actual = sorted((alice.directory / "log.csv").read_text().splitlines()[2:])
    print("expected:", RECORDS, "\ngot:", actual)
    return actual == RECORDS


run_main(main)
