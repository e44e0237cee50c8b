# Bug: files-16
# Requires: sqlite3 strace
"""DA-3, OF-2: the daemon misses a WAL transaction if its commit runs during the application's fsync. Requires strace and sqlite3.

The transaction becomes visible through the mapped -shm file, which raises no event. It stays uncommitted until the next
write, the close or the hourly scan. strace delays each fsync by 3 s, as a busy SD card does. --control has no delay.
"""

import sqlite3

from mount_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
subprocess.run(
    ["sqlite3", alice.directory / "survey.db", "pragma journal_mode=wal; create table points(name)"], check=True, capture_output=True
)
sync_devices(alice, bob)
for device in (alice, bob):
    device.start_daemon()
require_condition(wait_until(lambda: alice.count_events("complete"), 30), "the daemon printed no complete event within 30 s")
injection = [] if IS_CONTROL else ["-e", "inject=fsync,fdatasync:delay_exit=3000000"]
application = spawn_process(
    ["strace", "-o", root / "strace.log", "-e", "trace=fsync,fdatasync", *injection, "sqlite3", alice.directory / "survey.db"],
    stdin=subprocess.PIPE,
    stdout=subprocess.PIPE,
    bufsize=0,
)
application.stdin.write(b"insert into points values ('last nest'); select count(*) from points;\n")
require_condition(application.stdout.readline() == b"1\n", "the insert failed")


def count_rows():
    connection = sqlite3.connect(bob.directory / "survey.db")
    row_count = connection.execute("select count(*) from points").fetchone()[0]
    connection.close()
    return row_count


has_arrived = wait_until(count_rows, 40)
status = alice.get_status()
application.stdin.close()
application.wait()
report_result(has_arrived, "Bob gets the row within 6 s", f"arrived within 40 s: {has_arrived}; Alice's status is {status}")
