# Bug: merge4-8
# Variants: --moved-over --moved-over-same-layer
# Requires: ogr2ogr
"""Alice copies an id to a CSV file. Bob has merged the GeoPackage without that file, and renames it to `nests.sqlite`.

Alice's id then names another nest, and nobody is asked.
--moved-over: he moves it over another GeoPackage. --moved-over-same-layer: that one has a layer with the same name.
--control: he deletes it, and creates a file that has the size of a database and is none. No conflict may remain.
"""

from survey import *


def create_files(device):
    append_features(device, create_nests("base-1", "base-2"))
    append_features(device, create_nests("old"), layer="nests" if "--moved-over-same-layer" in sys.argv else "huts", path="old.gpkg")


def main():
    devices = alice, bob = start_team(["alice", "bob"], create_files)
    append_features(alice, create_nests("alice-1"))
    append_features(bob, create_nests("bob-1", "bob-2"))
    sync_devices(alice, bob)
    require(query_rows(bob, "SELECT tag FROM nests WHERE fid = 3") != [("alice-1",)], "the merge kept fid 3")
    alice.write("samples.csv", b"nest_id\n3\n")
    alice.run("commit")
    if IS_CONTROL:
        (bob.directory / GEOPACKAGE).unlink()
        bob.write("image.raw", b"x" * 8192)
    else:
        (bob.directory / GEOPACKAGE).replace(bob.directory / ("old.gpkg" if sys.argv[1:] else "nests.sqlite"))
    sync_devices(bob, alice, bob)
    results = [(GEOPACKAGE in list_files(device), bool(list_conflicts(device))) for device in devices]
    expected = [(not IS_CONTROL, not IS_CONTROL)] * 2
    print(f"expected (file exists, has conflict): {expected}\ngot: {results}")
    return results == expected


run_main(main)
