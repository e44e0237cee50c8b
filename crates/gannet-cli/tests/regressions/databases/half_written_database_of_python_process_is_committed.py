# Bug: files2b-5
"""OF-2: a process that contains SQLite rewrites a database's bytes through its own descriptor, and the half-written file is committed.

--control writes the whole file.
"""

from mount_driver import *

WRITER = """
import sqlite3, sys
content = open(sys.argv[2], "rb").read()
with open(sys.argv[1], "r+b", buffering=0) as file:
    file.write(content[: len(content) // int(sys.argv[3])])
    print(flush=True)
    sys.stdin.read()
"""
root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
for path, row_count in ((alice.directory / "survey.db", 300), (root / "new.db", 200)):
    run_sql(
        path,
        "CREATE TABLE points (id INTEGER PRIMARY KEY, data)",
        f"WITH RECURSIVE ids(id) AS (VALUES (1) UNION SELECT id + 1 FROM ids WHERE id < {row_count}) INSERT INTO points SELECT id, zeroblob({row_count * 3}) FROM ids",
    )
sync_devices(alice, bob)
writer = spawn_process(
    [sys.executable, "-c", WRITER, alice.directory / "survey.db", root / "new.db", 1 if IS_CONTROL else 2],
    stdin=subprocess.PIPE,
    stdout=subprocess.PIPE,
)
require_condition(writer.stdout.readline(), "the writer did not start")
sync_devices(alice, bob, expected=None)
try:
    actual = run_sql(bob.directory / "survey.db", "PRAGMA integrity_check")[0][0]
except sqlite3.DatabaseError as error:
    actual = str(error)
report_result(actual == "ok", "bob's database passes integrity_check", actual[:200])
