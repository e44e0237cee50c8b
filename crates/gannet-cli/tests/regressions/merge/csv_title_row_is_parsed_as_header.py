# Bug: merge-9
"""A CSV file has a title row that fills more than half of its columns. Alice inserts or swaps columns while Bob appends a row.

Expected: a conflict, or Bob's values under their column names.
Control: the title is one cell.
"""

import csv

from table_driver import IS_CONTROL, Team, check_merge, report_result

TITLE = "North cliff,,,,," if IS_CONTROL else "Site:,North cliff,Observer:,KM,,"
BASE_TEXT = f"{TITLE}\nplot,date,species,ledge,adults,chicks\nP1,05-01,gannet,L1,20,3\nP2,05-01,gannet,L2,30,4\n"
ALICE_TEXTS = {
    "inserted.csv": f"{TITLE},\nplot,date,species,ledge,eggs,adults,chicks\nP1,05-01,gannet,L1,1,20,3\nP2,05-01,gannet,L2,2,30,4\n",
    "swapped.csv": f"{TITLE}\nplot,date,species,ledge,chicks,adults\nP1,05-01,gannet,L1,3,20\nP2,05-01,gannet,L2,4,30\n",
}
team = Team()


def read_appended_counts(path):
    records = csv.DictReader(team.bob.read_file(path).splitlines()[1:])
    return [{name: record[name] for name in ("adults", "chicks")} for record in records if record["plot"] == "P3"]


for path, alice_text in ALICE_TEXTS.items():
    team.sync_concurrent_edits(path, BASE_TEXT, alice_text, BASE_TEXT + "P3,05-02,gannet,L3,40,5\n")
    check_merge(team.bob, path, "counts of P3", [{"adults": "40", "chicks": "5"}], lambda: read_appended_counts(path))
report_result()
