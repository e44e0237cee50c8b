# Bug: restore2-1
# Variants: --table --uncommitted-edit
# Requires: ogr2ogr
"""OF-6: `restore` of a deleted .shp commits only that part, so a concurrent edit of the set splits it.

Alice is left with a lone .shp under the name, and `resolve` then deletes the .dbf, .shx and .prj on every device.
--table: she deletes and restores the .dbf. --uncommitted-edit: she also has an edit of the .prj, and Bob has none.
--control: Alice deletes and restores the whole set.
"""

from survey import *

PART_PATHS = ["nests.dbf", "nests.prj", "nests.shp", "nests.shx"]
DELETED_PATH = "nests.dbf" if "--table" in sys.argv else "nests.shp"
HAS_EDIT = "--uncommitted-edit" in sys.argv and not IS_CONTROL


def append_point(device, tag):
    feature = {"type": "Feature", "geometry": {"type": "Point", "coordinates": [len(tag), 55]}, "properties": {"tag": tag}}
    target = device.directory / "nests.shp"
    options = ["-append"] if target.exists() else ["-f", "ESRI Shapefile"]
    run_program("ogr2ogr", *options, target, "/vsistdin/", "-nln", "nests", stdin=json.dumps(feature))


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: append_point(device, "base"))
    for path in PART_PATHS if IS_CONTROL else [DELETED_PATH]:
        (alice.directory / path).unlink()
    alice.run("commit")
    if HAS_EDIT:
        projection = (alice.directory / "nests.prj").read_bytes() + b"\n"
        alice.write("nests.prj", projection)
    alice.run("restore", DELETED_PATH)
    require(list_files(alice) == PART_PATHS, f"restored {list_files(alice)}")
    if HAS_EDIT:
        sync_devices(alice, bob)
        return list_files(bob) == PART_PATHS and (bob.directory / "nests.prj").read_bytes() == projection
    append_point(bob, "bob")
    sync_devices(alice, bob, alice)
    print("alice after the sync:", list_files(alice))
    is_whole = set(PART_PATHS) <= set(list_files(alice))
    print("resolve:", format_output(alice.run("resolve", "nests.shp", expected=None)))
    sync_devices(alice, bob)
    print("expected:", PART_PATHS, "got on bob:", list_files(bob), bob.get_json("status")["verdict"])
    return is_whole and list_files(bob) == PART_PATHS


run_main(main)
