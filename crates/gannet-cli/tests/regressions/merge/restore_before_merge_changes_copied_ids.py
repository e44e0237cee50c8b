# Bug: merging2-1
# Requires: ogr2ogr
"""Bob copies an id of the merged GeoPackage to a CSV file. Alice restores her version from before the merge.

Bob's id then names another nest, and nobody is asked.
--control: Alice adds a nest instead.
"""

from survey import *


def main():
    devices = alice, bob = start_team(["alice", "bob"], lambda device: append_features(device, create_nests("base-1", "base-2")))
    append_features(alice, create_nests("alice-1"))
    alice.run("sync")
    operation_id = alice.get_json("ls")["files"][0]["operation_id"]
    append_features(bob, create_nests("bob-1", "bob-2"))
    sync_devices(bob, alice)
    bob.write("samples.csv", b"nest_id\n3\n")
    bob.run("commit")
    if IS_CONTROL:
        append_features(alice, create_nests("alice-2"))
    else:
        alice.run("restore", GEOPACKAGE, "--at", operation_id)
    sync_devices(alice, bob, alice, bob)
    results = [(list_conflicts(device), query_rows(device, "SELECT tag FROM nests WHERE fid = 3")) for device in devices]
    print(f"expected on each device: a conflict, or bob-1 as nest 3\ngot: {results}")
    return all(conflicts or tags == [("bob-1",)] for conflicts, tags in results)


run_main(main)
