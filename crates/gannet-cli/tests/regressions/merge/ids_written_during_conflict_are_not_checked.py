# Bug: merge2-1
# Variants: --cell-conflict
# Requires: ogr2ogr
"""Alice has both versions of a GeoPackage that is in conflict, and writes her own ids into a CSV file.

No device showed a merged file, so the merge must still ask about those ids.
--cell-conflict: the cause of the conflict is a cell, instead of an earlier version of the CSV file.
--control: Alice writes the CSV file only before her first sync.
"""

from survey import *


def write_samples(device, note):
    rows = query_rows(device, "SELECT fid FROM nests WHERE tag LIKE 'alice%'")
    device.write("samples.csv", "".join(["nest_id,note\n"] + [f"{fid},{note}\n" for (fid,) in rows]).encode())


def create_files(device):
    append_features(device, create_nests("base-1", "base-2"))
    execute_sql(device, "CREATE TABLE notes (id INTEGER PRIMARY KEY, note TEXT)", "INSERT INTO notes VALUES (1, 'base')")


def main():
    has_cell_conflict = "--cell-conflict" in sys.argv
    alice, bob = start_team(["alice", "bob"], create_files)
    append_features(alice, create_nests("alice-1", "alice-2"))
    append_features(bob, create_nests("bob-1", "bob-2", "bob-3"))
    if has_cell_conflict:
        execute_sql(alice, "UPDATE notes SET note = 'wet'")
        execute_sql(bob, "UPDATE notes SET note = 'dry'")
    if IS_CONTROL or not has_cell_conflict:
        write_samples(alice, "first")
    sync_devices(alice, bob, alice)
    require(list_conflicts(alice), "the versions merged")
    if not IS_CONTROL:
        write_samples(alice, "second")
    sync_devices(alice, bob)
    conflict_counts = [len(list_conflicts(device)) for device in (alice, bob)]
    output = format_output(alice.run("resolve", GEOPACKAGE, "--merge", "--prefer", "bob", expected=None))
    print("expected: [1, 1] conflicts, and a question about nest_id\ngot:", conflict_counts, output)
    return conflict_counts == [1, 1] and "nest_id" in output and bool(list_conflicts(alice))


run_main(main)
