# Bug: merge-4
# Requires: ogr2ogr
"""Alice rolls an import back with `restore --at`, and then adds more features than she removed.

Bob's concurrent visit and note for a removed nest are attached to an unrelated new nest, which shares
one of its five values.
--control: she adds exactly as many features as she removed, and the merge is refused.
"""

from survey import *


def create_files(device):
    append_features(
        device, create_nests(*(f"base-{index}" for index in range(10)), species="gannet", colony="west", stage="empty", note="none")
    )
    execute_sql(
        device,
        "CREATE TABLE visits (fid INTEGER PRIMARY KEY AUTOINCREMENT NOT NULL, remark TEXT, nest INTEGER REFERENCES nests (fid))",
        "INSERT INTO gpkg_contents (table_name, data_type, identifier) VALUES ('visits', 'attributes', 'visits')",
    )


def main():
    alice, bob = start_team(["alice", "bob"], create_files)
    operation = next(file["operation_id"] for file in alice.get_json("ls")["files"] if file["path"] == GEOPACKAGE)
    append_features(alice, create_nests("monday-1", "monday-2", species="gannet", colony="north", stage="egg"))
    sync_devices(alice, bob)
    execute_sql(
        bob,
        "INSERT INTO visits (remark, nest) SELECT 'visit of ' || tag, fid FROM nests WHERE tag = 'monday-1'",
        "UPDATE nests SET note = 'note on monday-2' WHERE tag = 'monday-2'",
    )
    alice.run("restore", GEOPACKAGE, "--at", operation)
    tags = [f"tuesday-{index + 1}" for index in range(2 if IS_CONTROL else 3)]
    append_features(alice, create_nests(*tags, species="gannet", colony="south", stage="chick"))
    sync_devices(alice, bob, alice)
    print("expected: a conflict, or Bob's visit and note on Monday's nests")
    is_correct = True
    for device in (alice, bob):
        rows = query_rows(
            device,
            "SELECT tag, remark FROM visits JOIN nests ON nest = nests.fid "
            "UNION ALL SELECT tag, note FROM nests WHERE note LIKE 'note on%'",
        )
        print(f"got on {device.root.name}:", rows, "conflicts:", [conflict["reason"] for conflict in list_conflicts(device)])
        is_correct &= all(text.endswith(tag) for tag, text in rows)
    return is_correct


run_main(main)
