# Bug: private9-6
"""ST-1: `status` says `pending` and advises a sync for a database that each sync refuses, if the link is in its write-ahead log.

--control checkpoints the log first.
"""

import sqlite3

from membership import *

root = set_up()
_, _, alice = create_repository(root, Relay(root), {})
link = get_link(alice.get_json("invite", "create", "--name", "Ann"))
database = sqlite3.connect(alice.directory / "survey.sqlite", isolation_level=None)
database.executescript("CREATE TABLE notes (content); PRAGMA journal_mode = WAL")
alice.run("sync")
database.execute("INSERT INTO notes VALUES (?)", (link,))
if IS_CONTROL:
    database.execute("PRAGMA wal_checkpoint(TRUNCATE)")
require(b"invitation link" in alice.sync_all().stderr, "the sync did not refuse survey.sqlite")
status = alice.get_json("status")
kinds = [problem["kind"] for problem in status["problems"]]
report_result("the problem is skipped", f"{kinds}, verdict {status['verdict']}", "skipped" in kinds and "uncommitted" not in kinds)
