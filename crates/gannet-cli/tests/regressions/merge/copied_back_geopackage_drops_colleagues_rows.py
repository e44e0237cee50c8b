# Bug: merge-20
# Requires: ogr2ogr
"""Alice copies the GeoPackage to a tablet, receives Bob's 20 new nests, adds one nest on the tablet and copies it back.

Her nest has the fid of Bob's first one, and the same species, colony and date. All of Bob's nests are dropped
with no warning.
--control: her nest has another species and colony, and the copy is merged.
"""

import shutil

from survey import *

FIELDS = {"species": "gannet", "colony": "north", "surveyed": "9 June"}


def main():
    alice, bob = start_team(
        ["alice", "bob"],
        lambda device: append_features(device, create_nests(*(f"base-{index}" for index in range(50)), **{**FIELDS, "surveyed": "2 May"})),
    )
    tablet_copy = alice.root / "tablet.gpkg"
    shutil.copyfile(alice.directory / GEOPACKAGE, tablet_copy)
    append_features(bob, create_nests(*(f"bob-{index}" for index in range(20)), **FIELDS))
    sync_devices(bob, alice)
    fields = {**FIELDS, "species": "shag", "colony": "south"} if IS_CONTROL else FIELDS
    append_features(alice, create_nests("alice-1", **fields), path=tablet_copy)
    shutil.copyfile(tablet_copy, alice.directory / GEOPACKAGE)
    print("alice's sync:", format_output(alice.run("sync")))
    sync_devices(bob, alice)
    print("expected: 20 nests of Bob, in the file or in a conflict copy")
    is_correct = True
    for device in (alice, bob):
        counts = {path: query_rows(device, "SELECT count(*) FROM nests WHERE tag LIKE 'bob%'", path)[0][0] for path in list_files(device)}
        print(f"got on {device.root.name}:", counts, "conflicts:", len(list_conflicts(device)))
        is_correct &= 20 in counts.values()
    return is_correct


run_main(main)
