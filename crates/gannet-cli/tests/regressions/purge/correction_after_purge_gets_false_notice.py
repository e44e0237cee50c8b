# Bug: faults3-6
# Requires: ogr2ogr ogrinfo
"""After `purge --keep-current`, a corrected cell is reported as a save that "replaced a received version" (OF-9, PU-6).

The file has every received row, and the advised `restore` would drop the correction. With --control there is no purge.
"""

from survey import *


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: append_features(device, create_nests("n1", "n2")))
    append_features(bob, create_nests("bob"))
    sync_devices(bob, alice)
    if not IS_CONTROL:
        alice.run("purge", GEOPACKAGE, "--keep-current")
    execute_sql(alice, "UPDATE nests SET tag = 'north' WHERE tag = 'n1'")
    print(format_output(alice.run("sync")))
    require(query_rows(alice, "SELECT tag FROM nests ORDER BY tag") == [("bob",), ("n2",), ("north",)], "Alice's file has other rows")
    return not alice.get_json("status")["notices"]


run_main(main)
