# Bug: merge-12
# Requires: ogr2ogr
"""Alice deletes a GeoPackage by mistake, restores it and adds a feature. Bob's offline feature can never be merged.

--control: she restores it before the deletion is committed.
"""

from survey import *


def read_tags(device):
    return sorted(tag for (tag,) in query_rows(device, "SELECT tag FROM nests"))


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: append_features(device, create_nests("base-1", "base-2")))
    append_features(bob, create_nests("bob-1"))
    (alice.directory / GEOPACKAGE).unlink()
    if not IS_CONTROL:
        alice.run("commit")
    alice.run("restore", GEOPACKAGE)
    append_features(alice, create_nests("alice-1"))
    sync_devices(alice, bob, alice)
    if list_conflicts(alice):
        print("resolve --merge:", format_output(alice.run("resolve", GEOPACKAGE, "--merge", expected=None)))
    expected = ["alice-1", "base-1", "base-2", "bob-1"]
    print("expected:", expected)
    print("got:", read_tags(alice), list_files(alice))
    return read_tags(alice) == expected


run_main(main)
