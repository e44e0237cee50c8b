# Bug: restore2-1
# Requires: ogr2ogr
"""OF-6: `restore` of a deleted .shp commits only that part, so a concurrent edit of the set splits it.

Alice is left with a lone .shp under the name, and `resolve` then deletes the .dbf, .shx and .prj on every device.
--control: Alice deletes and restores the whole set.
"""

from survey import *

PART_PATHS = ["nests.dbf", "nests.prj", "nests.shp", "nests.shx"]


def append_point(device, tag):
    feature = {"type": "Feature", "geometry": {"type": "Point", "coordinates": [len(tag), 55]}, "properties": {"tag": tag}}
    target = device.directory / "nests.shp"
    options = ["-append"] if target.exists() else ["-f", "ESRI Shapefile"]
    run_program("ogr2ogr", *options, target, "/vsistdin/", "-nln", "nests", stdin=json.dumps(feature))


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: append_point(device, "base"))
    for path in PART_PATHS if IS_CONTROL else ["nests.shp"]:
        (alice.directory / path).unlink()
    alice.run("commit")
    alice.run("restore", "nests.shp")
    require(list_files(alice) == PART_PATHS, f"restored {list_files(alice)}")
    append_point(bob, "bob")
    sync_devices(alice, bob, alice)
    print("alice after the sync:", list_files(alice))
    is_whole = set(PART_PATHS) <= set(list_files(alice))
    print("resolve:", format_output(alice.run("resolve", "nests.shp", expected=None)))
    sync_devices(alice, bob)
    print("expected:", PART_PATHS, "got on bob:", list_files(bob), bob.get_json("status")["verdict"])
    return is_whole and set(PART_PATHS) <= set(list_files(bob))


run_main(main)
