# Bug: resolve5-1
# Variants: --deleted-projection
# Requires: ogr2ogr
"""WD-12, OF-6: `resolve` of a part that only the colleague's version of a shapefile has deletes both versions on every device.

Alice and Bob each add a point, and Alice's program also writes a .cpg. `conflicts` lists nests.cpg first, and Bob resolves it.
With --deleted-projection Bob has deleted the .prj, and resolves that path. With --control he resolves nests.shp.
"""

from survey import *

IS_PROJECTION_DELETED = "--deleted-projection" in sys.argv
OPTIONAL_PATH = "nests.prj" if IS_PROJECTION_DELETED else "nests.cpg"
REQUIRED_PATHS = {"nests.dbf", "nests.shp", "nests.shx"}


def append_point(device, tag):
    feature = {"type": "Feature", "geometry": {"type": "Point", "coordinates": [len(tag), 55]}, "properties": {"tag": tag}}
    target = device.directory / "nests.shp"
    options = ["-append"] if target.exists() else ["-f", "ESRI Shapefile"]
    run_program("ogr2ogr", *options, target, "/vsistdin/", "-nln", "nests", stdin=json.dumps(feature))


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: append_point(device, "base"))
    append_point(alice, "alice")
    append_point(bob, "bob")
    if IS_PROJECTION_DELETED:
        (bob.directory / OPTIONAL_PATH).unlink()
    else:
        alice.write(OPTIONAL_PATH, b"UTF-8")
    sync_devices(alice, bob, alice)
    print("conflicts:", [conflict["path"] for conflict in list_conflicts(bob)])
    require(list_conflicts(bob) and REQUIRED_PATHS <= set(list_files(bob)), f"Bob has the files {list_files(bob)}")
    print(format_output(bob.run("resolve", "nests.shp" if IS_CONTROL else OPTIONAL_PATH, expected=None)))
    sync_devices(bob, alice)
    for device in (alice, bob):
        print(f"{device.root.name}: files {list_files(device)}, verdict {device.get_json('status')['verdict']}")
    return all(REQUIRED_PATHS <= set(list_files(device)) for device in (alice, bob))


run_main(main)
