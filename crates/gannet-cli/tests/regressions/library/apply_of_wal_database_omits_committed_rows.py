# Bug: clients2-2
"""`gannet apply` with "file" names an SQLite database in WAL mode that another process has open.

Expected: the version has the 100 committed rows, or `apply` refuses the line.
--control: the application closes the database first.
"""

import sqlite3

from network_driver import *

ROW_COUNT = 100
root = set_up()
relay = Relay(root)
_, (instrument, colleague) = create_team(root, relay.url, ["instrument", "colleague"])
database_path = root / "readings.sqlite"
connection = sqlite3.connect(database_path)
connection.executescript("CREATE TABLE readings(value); PRAGMA journal_mode = WAL")
with connection:
    connection.executemany("INSERT INTO readings VALUES (?)", [(index,) for index in range(ROW_COUNT)])
if IS_CONTROL:
    connection.close()
line = json.dumps({"path": "readings.sqlite", "file": str(database_path)})
expected = f"{ROW_COUNT} rows on the colleague's device, or a refusal"
if instrument.run("apply", stdin=line.encode(), expected=None).returncode != 0:
    report_result(expected, "a refusal", not IS_CONTROL)
instrument.run("sync")
colleague.run("sync")
copy = sqlite3.connect(colleague.directory / "readings.sqlite")
(row_count,) = copy.execute("SELECT count(*) FROM readings").fetchone()
report_result(expected, f"{row_count} rows; the author's status is {instrument.get_verdict()}", row_count == ROW_COUNT)
