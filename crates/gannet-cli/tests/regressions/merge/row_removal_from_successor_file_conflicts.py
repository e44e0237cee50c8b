# Bug: undo-1
"""One commit deletes 2025/counts.csv and adds 2026/counts.csv with one more row. Bob reads that, fills a cell and removes the row.

He gets a conflict. --control keeps 2025/counts.csv.
"""

from survey import *

TEMPLATE = b"site,count\n" + b"".join(b"site-%d,\n" % index for index in range(8))
OLD_PATH, NEW_PATH, ADDED_ROW = "2025/counts.csv", "2026/counts.csv", b"north cliff,\n"


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: device.write(OLD_PATH, TEMPLATE))
    (bob.directory / OLD_PATH).read_bytes()
    if not IS_CONTROL:
        (alice.directory / OLD_PATH).unlink()
    alice.write(NEW_PATH, TEMPLATE + ADDED_ROW)
    sync_devices(alice, bob)
    bob.write(NEW_PATH, (bob.directory / NEW_PATH).read_bytes().replace(ADDED_ROW, b"").replace(b"site-2,", b"site-2,14"))
    sync_devices(bob, alice)
    print("expected: no conflict\ngot:", list_conflicts(bob))
    return not list_conflicts(bob)


run_main(main)
