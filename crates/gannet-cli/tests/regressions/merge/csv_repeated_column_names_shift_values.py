# Bug: reports-4
"""A CSV file repeats `adults,chicks` for each month. Alice inserts June between May and July while Bob appends a row.

Expected: a conflict, or Bob's July values in the July columns.
Control: the column names are distinct.
"""

from table_driver import IS_CONTROL, Team, check_merge, report_result

PATH = "counts.csv"


def format_header(months):
    if IS_CONTROL:
        return "plot" + "".join(f",{month} adults,{month} chicks" for month in months) + "\n"
    return "".join(f",{month}," for month in months) + "\nplot" + ",adults,chicks" * len(months) + "\n"


BASE_TEXT = format_header(["May", "July"]) + "P1,10,1,30,3\nP2,11,2,31,4\n"
ALICE_TEXT = format_header(["May", "June", "July"]) + "P1,10,1,20,7,30,3\nP2,11,2,21,8,31,4\n"
team = Team()
team.sync_concurrent_edits(PATH, BASE_TEXT, ALICE_TEXT, BASE_TEXT + "P3,12,0,32,5\n")
check_merge(
    team.bob,
    PATH,
    "record P3 under May, June, July",
    ["P3,12,0,,,32,5"],
    lambda: [line for line in team.bob.read_file(PATH).splitlines() if line.startswith("P3")],
)
report_result()
