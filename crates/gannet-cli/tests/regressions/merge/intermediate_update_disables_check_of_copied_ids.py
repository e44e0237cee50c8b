# Bug: merge4-1
# Requires: ogr2ogr
"""Alice copies an id to a CSV file, and then receives Carol's edit of the GeoPackage, which changes no id.

Bob's edit of a merge then gives that id to another nest. No device commits the held file again, and nobody is asked.
--control: Carol makes no edit.
"""

from survey import *


def main():
    devices = alice, bob, carol = start_team(
        ["alice", "bob", "carol"], lambda device: append_features(device, create_nests("base-1", "base-2"))
    )
    append_features(alice, create_nests("alice-1"))
    sync_devices(alice, carol)
    if not IS_CONTROL:
        execute_sql(carol, "UPDATE nests SET tag = 'corrected' WHERE fid = 1")
    append_features(bob, create_nests("bob-1", "bob-2"))
    sync_devices(carol, bob)
    require(query_rows(bob, "SELECT tag FROM nests WHERE fid = 3") == [("bob-1",)], "the merge kept the id of alice-1")
    alice.write("samples.csv", b"nest_id\n3\n")
    alice.run("sync")
    append_features(bob, create_nests("bob-3"))
    sync_devices(bob, alice, bob, carol, alice)
    results = [(len(list_conflicts(device)), query_rows(device, "SELECT tag FROM nests WHERE fid = 3")[0][0]) for device in devices]
    print(f"expected on each device: a conflict, or alice-1 as nest 3\ngot (conflict count, tag of nest 3): {results}")
    return all(conflict_count or tag == "alice-1" for conflict_count, tag in results)


run_main(main)
