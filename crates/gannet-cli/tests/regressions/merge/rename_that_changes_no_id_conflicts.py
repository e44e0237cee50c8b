# Bug: merge5-4
# Requires: ogr2ogr
"""Alice adds a nest and copies its id to a CSV file. Bob and Carol only change cells, and Bob renames the merged file.

No id changes, but the old name returns on every device as a conflict, with a file that lacks their edits.
--control: Carol edits nothing.
"""

from survey import *


def main():
    devices = alice, bob, carol = start_team(
        ["alice", "bob", "carol"], lambda device: append_features(device, create_nests("base-1", "base-2", eggs=0))
    )
    append_features(alice, create_nests("alice-1"))
    execute_sql(bob, "UPDATE nests SET eggs = 1 WHERE fid = 1")
    if not IS_CONTROL:
        execute_sql(carol, "UPDATE nests SET eggs = 2 WHERE fid = 2")
    sync_devices(alice, carol, bob)
    alice.write("samples.csv", b"nest_id\n3\n")
    alice.run("commit")
    (bob.directory / GEOPACKAGE).rename(bob.directory / "season.gpkg")
    sync_devices(bob, alice, bob, carol)
    require(query_rows(alice, "SELECT tag FROM nests WHERE fid = 3", "season.gpkg") == [("alice-1",)], "the merge changed fid 3")
    results = [(GEOPACKAGE in list_files(device), len(list_conflicts(device))) for device in devices]
    print(f"expected on each device: no {GEOPACKAGE} and no conflict\ngot (file exists, conflict count): {results}")
    return results == [(False, 0)] * 3


run_main(main)
