# Bug: merge-3
"""Bob appends rows. Alice receives them, reads the file and changes one cell in each. No edit is concurrent.

Expected: both devices have the file that Alice saved.
Control: Bob also appends a row that Alice does not change.
"""

from table_driver import IS_CONTROL, Team, check_equal, report_result

BASE_TEXT = "nest,date,observer,eggs,mass\n" + "".join(f"N{index},05-01,KM,{index % 3},{300 + index}.5\n" for index in range(30))
UNCHANGED_ROW = "B0,05-02,JS,1,409.5\n" if IS_CONTROL else ""
# By path: Bob's rows, and those rows as Alice saves them. pandas writes the integers of a float column with ".0".
CASES = {
    "corrected.csv": ("B1,05-02,JS,30,410.5\n", "B1,05-02,JS,3,410.5\n"),
    "pandas_round_trip.csv": (
        "B1,05-02,JS,1,410\nB2,05-02,JS,2,411\nB3,05-02,JS,1,412\n",
        "B1,05-02,JS,1,410.0\nB2,05-02,JS,2,411.0\nB3,05-02,JS,1,412.0\n",
    ),
}
team = Team()
alice, bob = team.alice, team.bob
for path, (bob_rows, alice_rows) in CASES.items():
    alice.write_file(path, BASE_TEXT)
    team.sync_devices()
    bob.append_text(path, UNCHANGED_ROW + bob_rows)
    team.sync_devices()
    alice.write_file(path, alice.read_file(path).replace(bob_rows, alice_rows))
    team.sync_devices()
    check_equal(
        f"{path}: appended records on Bob's device (verdict={bob.get_verdict()})",
        (UNCHANGED_ROW + alice_rows).splitlines(),
        bob.read_file(path).removeprefix(BASE_TEXT).splitlines(),
    )
report_result()
