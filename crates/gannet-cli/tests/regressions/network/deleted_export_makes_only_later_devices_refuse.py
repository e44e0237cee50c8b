# Bug: merge3-7
# Requires: ogr2ogr
"""Bob commits an export with a `fid` column and deletes it before he syncs. After the merge he exports the merged file to that path.

Alice and Bob keep the merged GeoPackage. Carol, who syncs later, has the same history and a conflict that lacks Bob's nests.
--control: the second export has another path.
"""

from survey import *


def export_nests(device, path):
    records = "".join(f"{fid},{tag}\n" for fid, tag in query_rows(device, "SELECT fid, tag FROM nests"))
    device.write(path, f"fid,tag\n{records}".encode())


def main():
    devices = start_team(["alice", "bob", "carol"], lambda device: append_features(device, create_nests("base-1", "base-2")))
    alice, bob, carol = devices
    append_features(alice, create_nests("alice-1", "alice-2", "alice-3"))
    append_features(bob, create_nests("bob-1", "bob-2"))
    export_nests(bob, "export.csv")
    bob.run("commit")
    (bob.directory / "export.csv").unlink()
    sync_devices(alice, bob, alice)
    expected = dict(query_rows(bob, "SELECT fid, tag FROM nests"))
    require(len(expected) == 7, f"the merge has {len(expected)} rows, expected 7")
    export_nests(bob, "merged.csv" if IS_CONTROL else "export.csv")
    sync_devices(bob, alice, carol, *devices)
    tables = [dict(query_rows(device, "SELECT fid, tag FROM nests")) for device in devices]
    print(f"expected on each device: {expected}\ngot:", *tables, format_output(carol.run("conflicts")), sep="\n")
    return all(table == expected for table in tables)


run_main(main)
