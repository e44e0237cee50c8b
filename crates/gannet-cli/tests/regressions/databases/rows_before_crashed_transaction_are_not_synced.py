# Bug: check-2
"""OF-2: a row that an application committed is not synced if its next transaction writes the main file and then crashes.

--control ends that transaction with a rollback.
"""

import sqlite3

from damage_driver import *

APPLICATION = """
import os, sqlite3, sys, time
path, is_control = sys.argv[1], sys.argv[2] == "True"
database = sqlite3.connect(path, isolation_level=None)
database.executescript("PRAGMA cache_size = 2; INSERT INTO samples VALUES (-1, 1); BEGIN; UPDATE samples SET value = randomblob(50)")
while os.stat(path).st_ctime_ns <= os.stat(path + "-journal").st_mtime_ns:
    time.sleep(0.05)
    database.execute("INSERT INTO samples SELECT * FROM samples LIMIT 3000")
if is_control:
    database.execute("ROLLBACK")
os._exit(0)
"""

root = set_up()
relay = Relay(root)
_, (alice, bob) = create_team(root, relay.url, ["alice", "bob"])
with sqlite3.connect(alice.directory / "samples.sqlite") as database:
    database.execute("CREATE TABLE samples (id, value)")
    database.executemany("INSERT INTO samples VALUES (?, randomblob(50))", [(index,) for index in range(3000)])
database.close()
converge([alice, bob])
subprocess.run([sys.executable, "-c", APPLICATION, alice.directory / "samples.sqlite", str(IS_CONTROL)], check=True)


def sync_and_count_rows():
    for device in (alice, bob):
        device.run("sync", expected=None)
    return count_rows(bob)


def count_rows(device):
    database = sqlite3.connect(device.directory / "samples.sqlite")
    (row_count,) = database.execute("SELECT count(*) FROM samples").fetchone()
    database.close()
    return row_count


row_count, status = sync_and_count_rows(), alice.get_json("status")
is_reported = status["verdict"] == "needs_attention" and [file["path"] for file in status["skipped"]] == ["samples.sqlite"]
require(row_count == 3001 or (row_count == 3000 and is_reported), f"bob has {row_count} rows, and alice's status is {status}")
require(count_rows(alice) == 3001 and sync_and_count_rows() == 3001, "the row did not arrive after the database was opened")
report_result("bob has 3001 rows", f"{row_count} rows until alice opens the database", row_count == 3001)
