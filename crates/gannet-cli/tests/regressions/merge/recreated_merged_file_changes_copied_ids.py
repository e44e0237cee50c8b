# Bug: merge5-3
# Variants: --replaced --restored-at
# Requires: ogr2ogr
"""Alice copies an id to a CSV file. Bob has merged the GeoPackage without that file, renames it, and renames it back.

Alice's id then names another nest, and nobody is asked.
--replaced: he renames it, and creates a new file under the old name.
--restored-at: Alice copies the id from the merged file, and he deletes it and restores a version from before the merge.
--control: he only renames it.
"""

from survey import *


def rename_file(device, source, target):
    (device.directory / source).rename(device.directory / target)
    device.run("commit")


def main():
    variant = "--control" if IS_CONTROL else (sys.argv[1:] or [""])[0]
    devices = alice, bob = start_team(["alice", "bob"], lambda device: append_features(device, create_nests("base-1", "base-2")))
    append_features(alice, create_nests("alice-1"))
    alice.run("sync")
    operation_id = alice.get_json("ls")["files"][0]["operation_id"]
    append_features(bob, create_nests("bob-1", "bob-2"))
    bob.run("sync")
    if variant == "--restored-at":
        alice.run("sync")
    expected = query_rows(alice, "SELECT tag FROM nests WHERE fid = 3")
    alice.write("samples.csv", b"nest_id\n3\n")
    alice.run("commit")
    if variant == "--restored-at":
        (bob.directory / GEOPACKAGE).unlink()
        bob.run("commit")
        bob.run("restore", GEOPACKAGE, "--at", operation_id)
    else:
        rename_file(bob, GEOPACKAGE, "season.gpkg")
    if variant == "--replaced":
        append_features(bob, create_nests("next-1", "next-2", "next-3"))
    elif not variant:
        rename_file(bob, "season.gpkg", GEOPACKAGE)
    sync_devices(bob, alice, bob, alice)
    if all(map(list_conflicts, devices)):
        return True
    tags = [query_rows(alice, "SELECT tag FROM nests WHERE fid = 3", path) for path in list_files(alice) if path.endswith(".gpkg")]
    print(f"expected: a conflict, or a file with {expected} as nest 3\ngot: no conflict, and {tags}")
    return expected in tags


run_main(main)
