# Bug: reports-2
"""A record occurs twice. Alice and Bob both delete its second occurrence, and Alice also sorts the rows.

Expected: a conflict, or the record once, as in each of the two versions.
Control: Alice appends a row instead of sorting.
"""

from table_driver import IS_CONTROL, Team, check_merge, report_result

PATH, HEADER, REPEATED_ROW = "rings.csv", "ring,date,mass\n", "R30,05-01,410\n"
ROWS = [REPEATED_ROW, "R10,05-01,395\n", "R40,05-02,402\n", "R20,05-02,388\n", REPEATED_ROW, "R50,05-03,420\n"]
unique_rows = list(dict.fromkeys(ROWS))
alice_rows = unique_rows + ["R60,05-04,399\n"] if IS_CONTROL else sorted(unique_rows)
team = Team()
team.sync_concurrent_edits(PATH, *(HEADER + "".join(rows) for rows in (ROWS, alice_rows, unique_rows)))
check_merge(team.bob, PATH, "occurrences of record R30", 1, lambda: team.bob.read_file(PATH).count(REPEATED_ROW))
report_result()
