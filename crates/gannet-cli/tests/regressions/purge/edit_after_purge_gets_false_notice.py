# Bug: faults3-6
# Requires: ogr2ogr
"""After `purge --keep-current`, an ordinary append is reported as a save that "replaced a received version" (OF-9, PU-6).

The file has every received row, and the advised `restore` would drop the new one. With --control there is no purge.
"""

from survey import *


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: append_features(device, create_nests("n1", "n2")))
    append_features(bob, create_nests("bob"))
    sync_devices(bob, alice)
    if not IS_CONTROL:
        alice.run("purge", GEOPACKAGE, "--keep-current")
    append_features(alice, create_nests("alice"))
    print(format_output(alice.run("sync")))
    require(len(query_rows(alice, "SELECT tag FROM nests")) == 4, "Alice's file does not have 4 rows")
    return not alice.get_json("status")["notices"]


run_main(main)
