# Bug: merge-22
# Requires: ogr2ogr
"""Two devices answer the question about a column of ids differently. Their results merge with no conflict.

Bob, who wrote the link, answers "it holds keys", and in about half of the files his link ends on Alice's nest.
--control: Alice gives Bob's answer.
"""

from survey import *

# Which result wins depends on the operation ids, so the script tries several files.
PATHS = [f"colony-{index}.gpkg" for index in range(14)]


def create_files(device):
    append_features(device, create_nests("base-1", "base-2"), path=PATHS[0])
    execute_sql(device, "ALTER TABLE nests ADD COLUMN neighbor INTEGER", path=PATHS[0])
    for path in PATHS[1:]:
        device.write(path, (device.directory / PATHS[0]).read_bytes())


def main():
    alice, bob = start_team(["alice", "bob"], create_files)
    for path in PATHS:
        append_features(alice, create_nests("alice-1", "alice-2", "alice-3"), path=path)
        append_features(bob, create_nests("bob-1"), path=path)
        execute_sql(bob, "UPDATE nests SET neighbor = 3 WHERE fid = 1", path=path)
    sync_devices(alice, bob, alice)
    for device, number in [(alice, 2 if IS_CONTROL else 1), (bob, 2)]:
        for conflict in list_conflicts(device):
            device.run("resolve", conflict["path"], "--merge", "--choose", f"{conflict['rows'][0]['id']}={number}")
    sync_devices(alice, bob, alice)
    conflicts = [conflict["path"] for conflict in list_conflicts(bob)]
    neighbors = [
        query_rows(bob, "SELECT tag FROM nests WHERE fid = (SELECT neighbor FROM nests WHERE fid = 1)", path)[0][0]
        for path in PATHS
        if path not in conflicts
    ]
    print("expected on bob, in each file: a conflict, or the neighbor bob-1")
    print("got:", neighbors, "conflicts:", len(conflicts))
    return set(neighbors) <= {"bob-1"}


run_main(main)
