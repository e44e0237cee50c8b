# Bug: core-6
"""One damaged index value of one repository stops `sync --all` and the daemon for every repository.

--control leaves the bit flip out.
"""

import sqlite3

from damage_driver import *

root = set_up()
relay = Relay(root)
_, (alice, bob) = create_team(root, relay.url, ["alice", "bob"])
alice.run("init", alice.root / "other", "--relay", relay.url)
alice.run("sync", "--all")
index_path = alice.home / "history" / "history.sqlite"
index = sqlite3.connect(index_path)
(value,) = index.execute("SELECT value FROM branches ORDER BY repository DESC").fetchall()[0]
index.execute("PRAGMA wal_checkpoint(TRUNCATE)")
index.close()
if not IS_CONTROL:
    flip_bit(index_path, index_path.read_bytes().index(value) + len(value) - 6)

alice.write("by-sync.txt", b"1")
alice.run("sync", "--all", expected=None)
bob.run("sync")
is_synced_by_command = "by-sync.txt" in bob.get_tree()
alice.write("by-daemon.txt", b"2")
daemon = Daemon(alice)
is_synced_by_daemon = wait_until(lambda: bob.run("sync") and "by-daemon.txt" in bob.get_tree(), 15)
report_result(
    "the intact repository is synced by `sync --all` and by the daemon",
    f"by sync --all: {is_synced_by_command}; by the daemon: {is_synced_by_daemon} (its exit status: {daemon.process.poll()})",
    is_synced_by_command and is_synced_by_daemon,
)
