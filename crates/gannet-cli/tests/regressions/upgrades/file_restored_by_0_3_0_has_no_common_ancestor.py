# Bug: merge-12
# Requires: GANNET_0_3_0 ogr2ogr
"""With 0.3.0, Alice deletes a GeoPackage and restores it. After the upgrade, Bob's offline feature cannot be merged with hers.

--control: she restores it after the upgrade.
"""

import pathlib

from survey import *


def main():
    driver = sys.modules["driver"]
    new_binary, driver.BINARY = driver.BINARY, pathlib.Path(os.environ["GANNET_0_3_0"])
    alice, bob = start_team(["alice", "bob"], lambda device: append_features(device, create_nests("base-1", "base-2")))
    append_features(bob, create_nests("bob-1"))
    (alice.directory / GEOPACKAGE).unlink()
    alice.run("commit")
    if IS_CONTROL:
        driver.BINARY = new_binary
    alice.run("restore", GEOPACKAGE)
    alice.run("commit")
    driver.BINARY = new_binary
    append_features(alice, create_nests("alice-1"))
    sync_devices(alice, bob, alice)
    if list_conflicts(alice):
        print("resolve --merge:", format_output(alice.run("resolve", GEOPACKAGE, "--merge", expected=None)))
    expected, tags = ["alice-1", "base-1", "base-2", "bob-1"], sorted(tag for (tag,) in query_rows(alice, "SELECT tag FROM nests"))
    print("expected:", expected)
    print("got:", tags, list_files(alice))
    return tags == expected


run_main(main)
