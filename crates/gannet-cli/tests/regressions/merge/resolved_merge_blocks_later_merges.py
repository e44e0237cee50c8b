# Bug: merge-6
# Requires: ogr2ogr
"""Alice holds a merged view when a contradicting edit arrives, and ends the conflict with `--merge --prefer`.

Carol's concurrent new feature can then never be merged, neither automatically nor by `resolve --merge`.
--control: Bob, who holds no view, runs the same `resolve`.
"""

from survey import *


def read_tags(device):
    return sorted(tag for (tag,) in query_rows(device, "SELECT tag FROM nests"))


def main():
    devices = alice, bob, carol = start_team(
        ["alice", "bob", "carol"], lambda device: append_features(device, create_nests("base-1", "base-2", stage="egg"))
    )
    append_features(carol, create_nests("carol-1"))
    execute_sql(alice, "UPDATE nests SET stage = 'chick' WHERE tag = 'base-1'")
    append_features(bob, create_nests("bob-1"))
    sync_devices(bob, alice)
    execute_sql(bob, "UPDATE nests SET stage = 'failed' WHERE tag = 'base-1'")
    sync_devices(bob, alice)
    require(list_conflicts(alice) and list_conflicts(bob), "the contradicting edits are no conflict")
    resolver = bob if IS_CONTROL else alice
    resolver.run("resolve", GEOPACKAGE, "--merge", "--prefer", "bob")
    sync_devices(resolver, *devices, *devices)
    expected = ["base-1", "base-2", "bob-1", "carol-1"]
    print("expected:", expected, "and no conflict")
    for device in devices:
        print(f"got on {device.root.name}:", read_tags(device), [conflict["reason"] for conflict in list_conflicts(device)])
    is_correct = all(read_tags(device) == expected for device in devices)
    if not is_correct:
        print("resolve --merge:", format_output(carol.run("resolve", GEOPACKAGE, "--merge", expected=None)))
    return is_correct


run_main(main)
