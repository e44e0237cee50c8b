# Bug: inputs-4
"""The row reader finds no table in a UTF-16 database, so the checks of OF-4 and OF-8 do nothing.

An update that gives a key to another row reaches an open database, and the application then overwrites that row.
An older copy that is copied over an update drops its rows with no conflict. With --control the encoding is UTF-8.
"""

from database_driver import *

root, alice, bob = create_pair()
TABLE = "CREATE TABLE nests(fid INTEGER PRIMARY KEY AUTOINCREMENT, name, site, eggs);"
ROWS = "INSERT INTO nests(name, site, eggs) VALUES ('A1', 'north', 1), ('A2', 'north', 2), ('A3', 'north', 3);"
for name in ("open.db", "copied.db"):
    execute_script(alice.directory / name, f"PRAGMA encoding = '{'UTF-8' if IS_CONTROL else 'UTF-16le'}';" + TABLE + ROWS)
sync_devices(alice, bob)
application = sqlite3.connect(alice.directory / "open.db", isolation_level=None)
[(key,)] = application.execute("SELECT fid FROM nests WHERE name = 'A2'").fetchall()
shutil.copy(alice.directory / "copied.db", root / "copy.db")
execute_script(
    bob.directory / "open.db",
    "DROP TABLE nests;" + TABLE + "INSERT INTO nests(name, site, eggs) VALUES ('B1', 'south', 7), ('B2', 'south', 8)",
)
execute_script(bob.directory / "copied.db", "INSERT INTO nests(name, site, eggs) VALUES ('B4', 'south', 9)")
sync_devices(bob, alice)
application.execute("UPDATE nests SET eggs = 99 WHERE fid = ?", (key,))
edited_names = application.execute("SELECT name FROM nests WHERE eggs = 99").fetchall()
application.close()
query_rows(alice.directory / "copied.db", "SELECT * FROM nests")
execute_script(root / "copy.db", "UPDATE nests SET eggs = 5 WHERE name = 'A1'")
shutil.copy(root / "copy.db", alice.directory / "copied.db")
sync_devices(alice, bob, alice)
has_row = any(query_rows(path, "SELECT 1 FROM nests WHERE name = 'B4'") for path in bob.directory.glob("copied*.db"))
report_result(
    "the write by key edits [('A2',)]; row B4 is in a file of bob: True",
    f"the write by key edits {edited_names}; row B4 is in a file of bob: {has_row}",
    edited_names == [("A2",)] and has_row,
)
