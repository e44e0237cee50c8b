# Bug: merge-13
# Requires: ogr2ogr
"""Alice advances two nests by one stage (egg to chick, chick to fledged) and updates their dates.

In one file Bob adds a visit of the first nest: the merge is refused, with no choice. In another he edits a
note that Alice never touched: it is a conflict, and `--prefer alice` drops the note.
--control: her second nest's old stage is not her first nest's new stage.
"""

from survey import *

PATHS = ["visits.gpkg", "notes.gpkg"]


def create_files(device):
    for path in PATHS:
        stages = ["egg", "juvenile" if IS_CONTROL else "chick", "egg", "empty"]
        append_features(
            device,
            [create_nests(f"nest-{index + 1}", stage=stage, checked="may", note="none")[0] for index, stage in enumerate(stages)],
            path=path,
        )
    execute_sql(
        device,
        "CREATE TABLE visits (fid INTEGER PRIMARY KEY AUTOINCREMENT NOT NULL, remark TEXT, nest INTEGER REFERENCES nests (fid))",
        "INSERT INTO gpkg_contents (table_name, data_type, identifier) VALUES ('visits', 'attributes', 'visits')",
        path=PATHS[0],
    )


def main():
    alice, bob = start_team(["alice", "bob"], create_files)
    for path in PATHS:
        execute_sql(
            alice,
            "UPDATE nests SET stage = 'chick', checked = 'june' WHERE fid = 1",
            "UPDATE nests SET stage = 'fledged', checked = 'june' WHERE fid = 2",
            path=path,
        )
    execute_sql(bob, "INSERT INTO visits (remark, nest) VALUES ('ringed', 1)", path=PATHS[0])
    execute_sql(bob, "UPDATE nests SET note = 'plastic in the nest' WHERE fid = 2", path=PATHS[1])
    sync_devices(alice, bob, alice)
    conflicts = list_conflicts(alice)
    print("expected: no conflict, one visit, and the note 'plastic in the nest'")
    for conflict in conflicts:
        print(f"got a conflict in {conflict['path']}: {conflict['reason']}")
        print(
            "  resolve --merge --prefer alice: exit",
            alice.run("resolve", conflict["path"], "--merge", "--prefer", "alice", expected=None).returncode,
        )
    print(
        "got visits:",
        query_rows(alice, "SELECT remark FROM visits", PATHS[0]),
        "note:",
        query_rows(alice, "SELECT note FROM nests WHERE fid = 2", PATHS[1]),
    )
    return not conflicts


run_main(main)
