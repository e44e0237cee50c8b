# Bug: files7-2
# Requires: ogr2ogr
"""MG-6, WD-12: Alice copies ids from a merged GeoPackage to a CSV file. Bob then writes `!*` to .gannetmerge.

Each GeoPackage reverts to its device's own version, where those ids name other features, and nothing names the CSV file.
--control: Bob turns merging off for another file.
"""

from survey import *


def main():
    devices = alice, bob = start_team(["alice", "bob"], lambda device: append_features(device, create_nests("base-1", "base-2")))
    append_features(bob, create_nests("bob-1", "bob-2"))
    append_features(alice, create_nests("alice-1"))
    sync_devices(bob, alice, bob)
    query = "SELECT fid, tag FROM nests WHERE fid > 2"
    expected = query_rows(alice, query)
    require(len(expected) == 3, f"merged rows: {expected}, expected 3")
    alice.write("samples.csv", b"nest_id,tag\n" + "".join(f"{fid},{tag}\n" for fid, tag in expected).encode())
    sync_devices(alice, bob)
    bob.write(".gannetmerge", b"!other.gpkg\n" if IS_CONTROL else b"!*\n")
    sync_devices(bob, alice, bob)
    actual = [query_rows(device, query) for device in devices]
    report = "".join(format_output(alice.run(command, expected=None)) for command in ("status", "conflicts"))
    print(f"expected: {expected} on both devices, or a report that names samples.csv\ngot: {actual}\n{report}")
    return actual == [expected] * 2 or "samples.csv" in report


run_main(main)
