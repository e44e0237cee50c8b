# Bug: daemon2-5
"""ST-9: the daemon prints `complete` although a database cannot be committed because of its write-ahead log.

An application renames its open database, whose latest transactions are only in the log of the former name.
--control closes the database before the rename.
"""

import sqlite3

from network_driver import *

root = set_up()
relay = Relay(root)
_, (alice, bob) = create_team(root, relay.url, ["alice", "bob"])
path = alice.directory / "nests.gpkg"
database = sqlite3.connect(path, isolation_level=None)
database.executescript(
    "pragma journal_mode=wal; create table nests(name); insert into nests values ('first'); pragma wal_checkpoint(truncate)"
)
alice.run("sync")
database.execute("insert into nests values ('second')")
if IS_CONTROL:
    database.close()
path.rename(alice.directory / "survey.gpkg")
daemon = Daemon(alice)
require(wait_until(lambda: daemon.list_event_times("complete") or daemon.list_event_times("stalled"), 45), "no final event in 45 s")
has_completed = bool(daemon.list_event_times("complete"))
daemon.stop()
bob.run("sync")
rows = [row[0] for copy in bob.directory.glob("*.gpkg") for row in sqlite3.connect(copy).execute("select name from nests")]
report_result(
    "`stalled`, or `complete` with both rows on the relay",
    f"complete: {has_completed}, rows on the relay: {rows}, status: {alice.get_verdict()}",
    not has_completed or "second" in rows,
)
