# Bug: reports-12
"""A semicolon-delimited file has decimal commas, and column names such as `Masse, g`. Bob appends a row.

Expected: Bob's numbers are intact if Alice adds a column, and the file merges if Alice appends a row with an integer.
Control: the column names have no comma.
"""

from table_driver import IS_CONTROL, Team, check_equal, check_merge, report_result

UNIT_SEPARATOR = " in " if IS_CONTROL else ", "
HEADER = f"Nest;Masse{UNIT_SEPARATOR}g;Länge{UNIT_SEPARATOR}mm"
BASE_TEXT = f"{HEADER}\r\nN1;10,5;70,1\r\nN2;11,5;71,2\r\n"
BOB_TEXT = BASE_TEXT + "N3;12,5;72,3\r\n"
team = Team()

alice_text = f"{HEADER};Breite{UNIT_SEPARATOR}mm\r\nN1;10,5;70,1;40,6\r\nN2;11,5;71,2;41,7\r\n"
team.sync_concurrent_edits("added_column.csv", BASE_TEXT, alice_text, BOB_TEXT)
check_merge(
    team.bob,
    "added_column.csv",
    "record N3",
    ["N3;12,5;72,3"],
    lambda: [line.rstrip(";") for line in team.bob.read_file("added_column.csv").splitlines() if line.startswith("N3")],
)

team.sync_concurrent_edits("appended.csv", BASE_TEXT, BASE_TEXT + "N4;12;73,4\r\n", BOB_TEXT)
conflict_lines = team.bob.run_command("conflicts", expected_statuses=(0, 1)).stdout.splitlines()
check_equal(
    "appended.csv: refusals that name a delimiter, although every version uses ';'",
    [],
    [line.strip() for line in conflict_lines if "the delimiter is" in line],
)
report_result()
