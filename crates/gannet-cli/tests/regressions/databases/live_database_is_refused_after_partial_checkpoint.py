# Bug: files-6
"""OF-2: a healthy WAL database is skipped as "may belong to another database" while a second connection reads it.

A logger with SQLite's default settings appends rows and sets a cell to 'busy' and back to 'idle'. A viewer's read
transactions make the automatic checkpoints partial. --control leaves out the viewer.
"""

import sqlite3

from mount_driver import *

ROUND_COUNT = 20
root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
logger, viewer = (sqlite3.connect(alice.directory / "log.db", isolation_level=None) for _ in range(2))
logger.executescript("""pragma journal_mode=wal; pragma synchronous=normal; create table readings(id integer primary key, value);
                        create table instrument(state); insert into instrument values ('idle'); pragma wal_checkpoint(truncate);""")
sync_devices(alice, bob)
skipped_count, details = 0, set()
for round_index in range(ROUND_COUNT):
    if not IS_CONTROL:
        viewer.rollback()
        viewer.execute("begin")
        viewer.execute("select count(*) from readings").fetchall()
    for _ in range(100 + round_index):
        logger.executescript("""update instrument set state = 'busy'; insert into readings(value) values (randomblob(100));
                                update instrument set state = 'idle';""")
    sync_devices(alice, bob, expected=(0, 1, 3))
    problems = [problem for problem in alice.get_json("status", expected=None)["problems"] if problem["kind"] == "skipped"]
    skipped_count += bool(problems)
    details.update(file["detail"] for problem in problems for file in problem["files"])
expected_count, actual_count = (
    connection.execute("select count(*) from readings").fetchone()[0] for connection in (logger, sqlite3.connect(bob.directory / "log.db"))
)
report_result(
    skipped_count == 0 and actual_count == expected_count,
    f"no sync skips log.db, and Bob has {expected_count} rows",
    f"{skipped_count} of {ROUND_COUNT} syncs skipped it, and Bob has {actual_count} rows; {sorted(details)}",
)
