# Bug: reports-3
"""Alice saves a semicolon-delimited file with decimal points while Bob appends a row with a decimal comma.

That conversion results from `to_csv(sep=";")` in pandas, or from LibreOffice in an English locale.
Expected: a conflict, as for a changed delimiter, or one decimal mark in the column.
Control: Alice keeps the decimal commas.
"""

from table_driver import IS_CONTROL, Team, check_merge, report_result

PATH, BASE_TEXT = "masses.csv", "nest;observer;mass\nN1;KM;2,955\nN2;KM;3,125\nN3;JS;2,875\n"
alice_text = BASE_TEXT + "N4;KM;3,015\n"
team = Team()
team.sync_concurrent_edits(PATH, BASE_TEXT, alice_text if IS_CONTROL else alice_text.replace(",", "."), BASE_TEXT + "N5;JS;3,205\n")
merged_text = team.bob.read_file(PATH)
print(f"content of {PATH}: {merged_text!r}")
check_merge(team.bob, PATH, "number of distinct decimal marks", 1, lambda: len(set(merged_text) & set(",.")))
report_result()
