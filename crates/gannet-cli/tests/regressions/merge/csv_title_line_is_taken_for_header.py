# Bug: merge-9
"""A CSV file has a title line with commas above its header. Column changes then merge by position.

Alice swaps `lat` and `lon` in one file and removes `eggs` from another, while Bob appends a record to each.
--control: the title has no commas, so the first file merges by name and the second is a conflict.
"""

import csv

from survey import *

TITLE = "# Colony counts of Ailsa Craig in 2027\n" if IS_CONTROL else "# Colony counts, Ailsa Craig, 2027\n"
# For each path: the common version, Alice's version, Bob's new record, and the cells of that record.
FILES = {
    "positions.csv": (
        "id,lat,lon,species\n1,55.1,-5.1,gannet\n2,55.2,-5.2,shag\n",
        "id,lon,lat,species\n1,-5.1,55.1,gannet\n2,-5.2,55.2,shag\n",
        "3,55.3,-5.3,puffin\n",
        {"lat": "55.3", "lon": "-5.3"},
    ),
    "broods.csv": (
        "id,eggs,chicks,species\n1,2,0,gannet\n2,3,1,shag\n",
        "id,chicks,species\n1,0,gannet\n2,1,shag\n",
        "3,4,0,puffin\n",
        {"chicks": "0", "species": "puffin"},
    ),
}


def create_files(device):
    for path, (base, *_) in FILES.items():
        device.write(path, (TITLE + base).encode())


def main():
    alice, bob = start_team(["alice", "bob"], create_files)
    for path, (base, rearranged, record, _) in FILES.items():
        alice.write(path, (TITLE + rearranged).encode())
        bob.write(path, (TITLE + base + record).encode())
    sync_devices(alice, bob, alice)
    conflicts, is_correct = [conflict["path"] for conflict in list_conflicts(bob)], True
    for path, (*_, expected) in FILES.items():
        records = csv.DictReader((bob.directory / path).read_text().splitlines()[1:])
        actual = next(({column: record.get(column) for column in expected} for record in records if record["id"] == "3"), None)
        print(f"{path}: expected {expected}, got {actual}, conflict: {path in conflicts}")
        is_correct &= actual == expected
    return is_correct


run_main(main)
