# Bug: files4-7
"""OF-9, OF-2: deleting a backup copy of an open WAL database commits that database again, although nobody edited it.

The needless version conflicts with a colleague's next edit. --control keeps the copy.
"""

from mount_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
run_sql(bob.directory / "survey.db", "PRAGMA journal_mode = WAL", "CREATE TABLE points (id INTEGER PRIMARY KEY, name)")
connection = sqlite3.connect(bob.directory / "survey.db", isolation_level=None)
connection.execute("INSERT INTO points VALUES (1, 'bob')")
sync_devices(bob, alice)
shutil.copy(alice.directory / "survey.db", alice.directory / "backup.db")
sync_devices(alice, bob)
run_sql(alice.directory / "survey.db", "INSERT INTO points VALUES (2, 'alice')")
sync_devices(alice)
if not IS_CONTROL:
    (bob.directory / "backup.db").unlink()
sync_devices(bob, alice)
actual, expected = [device.get_status() for device in (alice, bob)], [("safe", [])] * 2
report_result(actual == expected, expected, f"{actual}, files {alice.list_files()}")
