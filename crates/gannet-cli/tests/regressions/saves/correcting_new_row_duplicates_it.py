# Bug: merge-3
# Requires: ogr2ogr
"""Users take turns: Bob adds one row, and Alice receives and edits it. The merge then has the row twice.

In the CSV file she corrects one cell. In the GeoPackage she only fills empty columns.
--control: Bob adds two rows, and Alice edits one of them.
"""

from survey import *

FIELD_COLUMNS = {"species": "gannet", "observer": "bob", "colony": "north", "weather": "dry", "stage": "egg", "ledge": "upper"}
LABORATORY_COLUMNS = ["sex", "mercury", "lead", "analyst", "verdict"]


def create_files(device):
    append_features(device, create_nests("base-1", "base-2", **FIELD_COLUMNS, **dict.fromkeys(LABORATORY_COLUMNS, "done")))
    device.write("counts.csv", b"tag,species,colony,pairs\nbase-1,gannet,north,40\nbase-2,gannet,south,55\n")


def main():
    alice, bob = start_team(["alice", "bob"], create_files)
    for tag in ["bob-1", "bob-2"] if IS_CONTROL else ["bob-1"]:
        append_features(bob, create_nests(tag, **FIELD_COLUMNS))
        with open(bob.directory / "counts.csv", "a") as file:
            file.write(f"{tag},shag,north,120\n")
    sync_devices(bob, alice)
    alice.write("counts.csv", (alice.directory / "counts.csv").read_bytes().replace(b"bob-1,shag,north,120", b"bob-1,shag,north,12"))
    assignments = ", ".join(f"{column} = 'result of {column}'" for column in LABORATORY_COLUMNS)
    execute_sql(alice, f"UPDATE nests SET {assignments} WHERE tag = 'bob-1'")
    print("alice's sync:", format_output(alice.run("sync")))
    sync_devices(bob, alice)
    expected = (["bob-1,shag,north,12"], [(3, "bob-1", "result of sex")])
    print("expected:", expected)
    is_correct = True
    for device in (alice, bob):
        lines = (device.directory / "counts.csv").read_text().splitlines()
        actual = (
            [line for line in lines if line.startswith("bob-1")],
            query_rows(device, "SELECT fid, tag, sex FROM nests WHERE tag = 'bob-1'"),
        )
        print(f"got on {device.root.name}:", actual, "conflicts:", list_conflicts(device))
        is_correct &= actual == expected
    return is_correct


run_main(main)
