# Bug: merge3-8
# Requires: ogr2ogr
"""Alice renames the directory of a GeoPackage, commits, and renames it back. Bob adds a nest offline.

Her later edit and his can never be merged, not even by `resolve --merge`.
--control: she does not commit between the renames.
"""

from survey import *

PATH = "survey/nests.gpkg"


def create_files(device):
    (device.directory / "survey").mkdir()
    append_features(device, create_nests("base-1", "base-2"), path=PATH)


def main():
    alice, bob = start_team(["alice", "bob"], create_files)
    (alice.directory / "survey").rename(alice.directory / "archive")
    if not IS_CONTROL:
        alice.run("commit")
    (alice.directory / "archive").rename(alice.directory / "survey")
    alice.run("commit")
    append_features(alice, create_nests("alice-1"), path=PATH)
    append_features(bob, create_nests("bob-1"), path=PATH)
    sync_devices(alice, bob, alice)
    if list_conflicts(bob):
        print(format_output(bob.run("resolve", PATH, "--merge", expected=(0, 1))))
    tags = sorted(tag for (tag,) in query_rows(bob, "SELECT tag FROM nests", PATH))
    print("expected: 4 nests\ngot:", tags)
    return tags == ["alice-1", "base-1", "base-2", "bob-1"]


run_main(main)
