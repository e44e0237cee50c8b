# Bug: merge3-8
# Requires: ogr2ogr
"""Alice renames a merged GeoPackage, commits, and renames it back. The nest that Bob adds offline can never be merged.

--control: she does not commit between the renames.
"""

from survey import *


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: append_features(device, create_nests("base-1")))
    for number in (1, 2, 3):
        if number == 2:
            for old, new in [(GEOPACKAGE, "old.gpkg"), ("old.gpkg", GEOPACKAGE)]:
                (alice.directory / old).rename(alice.directory / new)
                if not IS_CONTROL:
                    alice.run("commit")
        for device in (alice, bob):
            append_features(device, create_nests(f"{device.root.name}-{number}"))
        sync_devices(alice, bob, alice)
    expected = ["alice-1", "alice-2", "alice-3", "base-1", "bob-1", "bob-2", "bob-3"]
    tags = [sorted(tag for (tag,) in query_rows(device, "SELECT tag FROM nests")) for device in (alice, bob)]
    print(f"expected on both: {expected}\ngot: {tags}\n{format_output(bob.run('conflicts'))}")
    return tags == [expected, expected]


run_main(main)
