# Bug: merge-1
# Requires: ogr2ogr
"""A merged GeoPackage and a merged CSV file are deleted and restored. Only one surveyor's rows come back.

--control: the surveyors take turns, so the files are no merged views.
"""

from survey import *


def create_files(device):
    append_features(device, create_nests("base-1", "base-2"))
    device.write("counts.csv", b"tag,species\nbase-1,gannet\nbase-2,gannet\n")


def read_tags(device):
    lines = (device.directory / "counts.csv").read_text().splitlines()[1:]
    return {
        GEOPACKAGE: sorted(tag for (tag,) in query_rows(device, "SELECT tag FROM nests")),
        "counts.csv": sorted(line.split(",")[0] for line in lines),
    }


def main():
    devices = alice, _bob, _carol = start_team(["alice", "bob", "carol"], create_files)
    for device in devices:
        name = device.root.name
        if IS_CONTROL:
            device.run("sync")
        append_features(device, create_nests(f"{name}-1", f"{name}-2"))
        with open(device.directory / "counts.csv", "a") as file:
            file.write(f"{name}-1,shag\n")
        device.run("sync")
    sync_devices(*devices)
    expected = read_tags(alice)
    require(len(expected[GEOPACKAGE]) == 8 and len(expected["counts.csv"]) == 5, f"not merged: {expected}")
    for path in expected:
        (alice.directory / path).unlink()
    deletion = alice.get_json("commit")["operation_ids"][0]
    print("restore nests.gpkg:", format_output(alice.run("restore", GEOPACKAGE)))
    print("restore . --deleted-since:", format_output(alice.run("restore", ".", "--deleted-since", deletion)))
    sync_devices(*devices, *devices)
    print("expected:", expected)
    for device in devices:
        print(f"got on {device.root.name}:", read_tags(device), list_files(device), "conflicts:", list_conflicts(device))
    return all(read_tags(device) == expected for device in devices)


run_main(main)
