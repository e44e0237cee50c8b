# Bug: files-18
# Requires: strace
"""OF-9, WD-8: SIGKILL between the commit and the truncation of a shrinking database update is committed as a local edit.

No application writes, yet both devices get a conflict. Requires strace. --control injects no signal.
"""

import sqlite3

from mount_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])


def run_sql(script):
    connection = sqlite3.connect(alice.directory / "survey.db")
    connection.executescript(script)
    connection.close()


run_sql("create table points(data); insert into points values (randomblob(90000));")
sync_devices(alice, bob)
run_sql("update points set data = 1; vacuum;")
alice.run_command("sync")
injection = [] if IS_CONTROL else ["-e", "inject=ftruncate:signal=KILL"]
bob.run_command(
    "sync",
    expected=None,
    prefix=["strace", "-f", "-o", root / "strace.log", "-P", bob.directory.resolve() / "survey.db", "-e", "trace=ftruncate", *injection],
)
sync_devices(bob, alice)
report_result(
    alice.list_files() == bob.list_files() == ["survey.db"], "one survey.db and no conflict", f"{alice.list_files()}, {alice.get_status()}"
)
