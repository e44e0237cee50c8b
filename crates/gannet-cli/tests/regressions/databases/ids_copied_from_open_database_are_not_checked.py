# Bug: merging-3
# Requires: ogr2ogr
"""The merged GeoPackage has arrived, but waits for Alice's application, from which she copies an id to a CSV file.

The update then gives that id to another nest, and nobody is asked.
--control: she copies an id that the merge keeps, and nobody is asked.
"""

from survey import *


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: append_features(device, create_nests("base-1", "base-2")))
    append_features(alice, create_nests("alice-1"))
    append_features(bob, create_nests("bob-1", "bob-2"))
    sync_devices(alice, bob)
    with contextlib.closing(sqlite3.connect(alice.directory / GEOPACKAGE)) as connection:
        connection.execute("SELECT * FROM nests").fetchall()
        alice.run("sync", expected=(0, 3))
        require(connection.execute("SELECT count(*) FROM nests").fetchall() == [(3,)], "the update did not wait")
        alice.write("samples.csv", b"nest_id\n1\n" if IS_CONTROL else b"nest_id\n3\n")
        for _ in range(2):
            alice.run("sync", expected=(0, 3))
    sync_devices(alice, bob, alice)
    counts = [len(list_conflicts(device)) for device in (alice, bob)]
    operation_count = len(alice.get_json("log", GEOPACKAGE)["operations"])
    expected = ([0, 0], 3) if IS_CONTROL else ([1, 1], 4)
    print(f"expected conflict counts and operation count: {expected}\ngot: {counts, operation_count}")
    return (counts, operation_count) == expected


run_main(main)
