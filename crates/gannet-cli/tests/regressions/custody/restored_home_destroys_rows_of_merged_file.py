# Bug: merge-19
# Requires: ogr2ogr
"""Alice's home is restored from a backup while her working file is a merge of her unpushed rows and Bob's.

The next sync overwrites the file with Bob's version. Her rows are then in no file and no history.
--control: her commit follows Bob's version instead of being concurrent, and the file is kept and committed again.
"""

import shutil

from driver import restore_directory
from survey import *


def read_tags(device):
    return sorted({tag for path in list_files(device) for (tag,) in query_rows(device, "SELECT tag FROM nests", path)})


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: append_features(device, create_nests("base-1", "base-2")))
    append_features(bob, create_nests("bob-1"))
    bob.run("sync")
    with contextlib.closing(sqlite3.connect(alice.directory / GEOPACKAGE, isolation_level=None)) as application:
        if not IS_CONTROL:
            # Bob's version arrives during a transaction, so the update waits.
            application.execute("BEGIN IMMEDIATE")
        alice.run("sync")
    backup = shutil.copytree(alice.home, alice.root / "backup", symlinks=True)
    alice.relay.stop()
    append_features(alice, create_nests("alice-1", "alice-2"))
    alice.run("sync", expected=(3,))
    expected = read_tags(alice)
    require(len(expected) == 5, f"not merged: {expected}")
    restore_directory(backup, alice.home)
    alice.relay.start()
    print("alice's sync:", format_output(alice.run("sync")))
    sync_devices(alice, bob, alice, bob)
    print("expected:", expected)
    for device in (alice, bob):
        print(f"got on {device.root.name}:", read_tags(device), list_files(device))
    return all(read_tags(device) == expected for device in (alice, bob))


run_main(main)
