# Bug: merge-24
# Requires: ogr2ogr
"""Alice's home is restored from a backup that lacks one version of her merged file. She edits the file and syncs.

Her version records no lineage, so Bob's concurrent feature can never be merged with it.
--control: she syncs once before the edit.
"""

import shutil

from driver import restore_directory
from survey import *


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: append_features(device, create_nests("base-1", "base-2")))
    append_features(alice, create_nests("alice-1"))
    append_features(bob, create_nests("bob-1"))
    alice.run("sync")
    backup = shutil.copytree(alice.home, alice.root / "backup", symlinks=True)
    sync_devices(bob, alice)
    restore_directory(backup, alice.home)
    if IS_CONTROL:
        alice.run("sync")
    append_features(alice, create_nests("alice-2"))
    append_features(bob, create_nests("bob-2"))
    sync_devices(alice, bob, alice, bob, alice)
    if list_conflicts(alice):
        print("resolve --merge:", format_output(alice.run("resolve", GEOPACKAGE, "--merge", expected=None)))
    expected = ["alice-1", "alice-2", "base-1", "base-2", "bob-1", "bob-2"]
    actual = sorted(tag for (tag,) in query_rows(alice, "SELECT tag FROM nests"))
    print("expected:", expected)
    print("got:", actual, list_files(alice))
    return actual == expected


run_main(main)
