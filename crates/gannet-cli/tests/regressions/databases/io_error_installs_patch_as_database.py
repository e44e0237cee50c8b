# Bug: files-2
# Requires: strace
"""OF-3, WD-7, BR-7: one failed stat during a database update renames the staged page patch over the database. Requires strace.

The sync exits with 0. The next one commits the fragment, so the database is corrupt on every device.
Each statx of the patch's index file fails with EIO in turn. --control injects no error.
"""

import contextlib
import sqlite3

from mount_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])


def run_sql(device, script=""):
    """Returns the row count, or the error."""
    connection = sqlite3.connect(device.directory / "survey.db")
    try:
        connection.executescript(script)
        return connection.execute("select count(data) from points").fetchone()[0]
    except sqlite3.DatabaseError as error:
        return str(error)
    finally:
        connection.close()


def read_next_slot(device):
    """Returns the staging slot of the next update, which is a varint of one byte here."""
    with contextlib.closing(sqlite3.connect(device.directory / ".gannet/state.sqlite")) as connection:
        return connection.execute("select value from variables where name = 45").fetchone()[0][0]


run_sql(alice, "create table points(data); begin;" + "insert into points values (randomblob(500));" * 2000 + "commit;")
sync_devices(alice, bob)
for call_index in range(1, 6):
    expected_count = run_sql(alice, "insert into points values (randomblob(500))")
    alice.run_command("sync")
    injection = [] if IS_CONTROL else ["-e", f"inject=statx:error=EIO:when={call_index}"]
    exit_status = bob.run_command(
        "sync",
        expected=None,
        prefix=[
            "strace",
            "-f",
            "-o",
            root / "strace.log",
            "-P",
            bob.directory.resolve() / f".gannet/staging/{read_next_slot(bob)}.indexes",
            "-e",
            "trace=statx",
            *injection,
        ],
    ).returncode
    sync_devices(bob, alice, expected=None)
    actual_counts = [run_sql(device) for device in (alice, bob)]
    if actual_counts != [expected_count] * 2:
        break
report_result(
    actual_counts == [expected_count] * 2,
    f"{expected_count} rows on both devices",
    f"statx {call_index}: sync exited with {exit_status}; Alice and Bob: {actual_counts}, {alice.list_files()}, {alice.get_status()}, {bob.get_status()}",
)
