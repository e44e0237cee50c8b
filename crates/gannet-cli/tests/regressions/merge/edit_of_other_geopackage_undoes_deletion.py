# Bug: merge5-2
# Variants: --samples-geopackage --colleague-edit
# Requires: ogr2ogr
"""Bob deletes a merged GeoPackage. Alice has copied an id of it to a CSV file, and edits an unrelated GeoPackage.

Her own edit counts as Bob's rename, so the deleted file returns on every device, as a conflict.
--samples-geopackage: the id is in a GeoPackage, which itself counts as the renamed file. --control: she only writes the CSV file.
--colleague-edit: Bob edits the unrelated GeoPackage instead.
"""

from survey import *


def create_files(device):
    append_features(device, create_nests("base-1", "base-2"))
    append_features(device, create_nests("hut"), layer="huts", path="huts.gpkg")


def main():
    devices = alice, bob = start_team(["alice", "bob"], create_files)
    append_features(alice, create_nests("alice-1"))
    append_features(bob, create_nests("bob-1", "bob-2"))
    sync_devices(alice, bob)
    if "--samples-geopackage" in sys.argv and not IS_CONTROL:
        append_features(alice, create_nests("sample", nest_id=3), layer="samples", path="samples.gpkg")
    else:
        alice.write("samples.csv", b"nest_id\n3\n")
        if not IS_CONTROL:
            editor = bob if "--colleague-edit" in sys.argv else alice
            append_features(editor, create_nests("shed"), layer="huts", path="huts.gpkg")
    alice.run("commit")
    # The deletion of an unread update would leave it alone.
    (bob.directory / GEOPACKAGE).read_bytes()
    (bob.directory / GEOPACKAGE).unlink()
    sync_devices(bob, alice, bob)
    results = [(GEOPACKAGE in list_files(device), len(list_conflicts(device))) for device in devices]
    print(f"expected on each device: no file and no conflict\ngot (file exists, conflict count): {results}")
    return results == [(False, 0)] * 2


run_main(main)
