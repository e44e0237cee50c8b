# Bug: merge-26
# Requires: ogr2ogr
"""Carol evicts a GeoPackage that every device shows merged. Her status then reports a conflict that needs attention.

--control: the surveyors take turns, so the file is no merged view.
"""

from survey import *


def main():
    alice, bob, carol = start_team(["alice", "bob", "carol"], lambda device: append_features(device, create_nests("base-1")))
    for device in (alice, bob):
        if IS_CONTROL:
            device.run("sync")
        append_features(device, create_nests(f"{device.root.name}-1"))
        device.run("sync")
    sync_devices(alice, carol)
    require(not list_conflicts(carol), "the versions did not merge")
    carol.run("evict", GEOPACKAGE)
    carol.run("sync")
    print("expected: no conflict")
    print("got:", carol.run("status").stdout.decode(), format_output(carol.run("conflicts")), sep="\n")
    return not list_conflicts(carol)


run_main(main)
