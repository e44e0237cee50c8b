# Bug: private9-3
"""docs/files.md: a file is refused "until the text is deleted". A database stays refused after the row with the link is deleted.

`secure_delete` is off, as in SQLite's default build, so the bytes stay in free space. --control runs VACUUM after the deletion.
"""

import contextlib
import sqlite3

from membership import *


def execute_sql(script):
    with contextlib.closing(sqlite3.connect(alice.directory / "survey.sqlite")) as database:
        database.executescript(f"PRAGMA secure_delete = OFF; {script}")


root = set_up()
_, _, alice, bob = create_repository(root, Relay(root), {"bob": "reader"})
link = get_link(alice.get_json("invite", "create", "--name", "Ann"))
execute_sql("CREATE TABLE photos (content); INSERT INTO photos VALUES (zeroblob(400000)); CREATE TABLE notes (content)")
sync_devices(alice, bob)
execute_sql(f"INSERT INTO notes VALUES ('Ann joins with {link}'), ('12 nests')")
alice.sync_all()
execute_sql("DELETE FROM notes WHERE content LIKE 'Ann%';" + ("VACUUM" if IS_CONTROL else ""))
result = alice.sync_all()
if b"VACUUM" in result.stderr:
    execute_sql("VACUUM")
    alice.sync_all()
bob.sync_all()
has_row = b"12 nests" in bob.read("survey.sqlite")
report_result(
    "Bob receives the other row once Alice has done what the error advises",
    f"received: {has_row}, {result.stderr.decode()}",
    has_row and link.encode() not in bob.read("survey.sqlite"),
)
