# Bug: merge2-7
# Requires: ogr2ogr
"""Alice rolls two visits back with `restore --at` a merged file, and then adds two other visits.

Bob's concurrent note for a removed visit is attached to an unrelated new one, with no conflict.
--control: the restored file is no merge, and Gannet asks.
"""

from survey import *


def create_files(device):
    append_features(device, create_nests("base-1"))
    execute_sql(
        device,
        "CREATE TABLE visits (fid INTEGER PRIMARY KEY AUTOINCREMENT NOT NULL, tag TEXT, species TEXT, colony TEXT, note TEXT)",
        "INSERT INTO gpkg_contents (table_name, data_type, identifier) VALUES ('visits', 'attributes', 'visits')",
    )
    add_visits(device, "base-1", "base-2")


def add_visits(device, *tags):
    execute_sql(device, *(f"INSERT INTO visits (tag, species, colony) VALUES ('{tag}', 'gannet', 'north')" for tag in tags))


def main():
    alice, bob = start_team(["alice", "bob"], create_files)
    add_visits(alice, "sunday-alice")
    if IS_CONTROL:
        sync_devices(alice, bob)
    add_visits(bob, "sunday-bob")
    sync_devices(alice, bob, alice)
    alice.write("readme.txt", b"before the import\n")
    alice.run("commit")
    operation = next(file["operation_id"] for file in alice.get_json("ls")["files"] if file["path"] == "readme.txt")
    add_visits(alice, "monday-1", "monday-2")
    sync_devices(alice, bob)
    execute_sql(bob, "UPDATE visits SET note = 'note on monday-1' WHERE tag = 'monday-1'")
    alice.run("restore", GEOPACKAGE, "--at", operation)
    add_visits(alice, "tuesday-1", "tuesday-2")
    sync_devices(alice, bob, alice)
    rows = query_rows(bob, "SELECT tag, note FROM visits WHERE note IS NOT NULL")
    print("expected: a conflict, or Bob's note on monday-1\ngot on bob:", rows, "conflicts:", len(list_conflicts(bob)))
    return all(note.endswith(tag) for tag, note in rows)


run_main(main)
