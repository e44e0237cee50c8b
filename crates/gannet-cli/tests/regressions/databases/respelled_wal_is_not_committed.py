# Bug: leads-6
# Requires: ntfs-3g
"""OF-2, ST-1, WD-9: on a file system that lists names in lower case, transactions in the WAL of Survey.db are not committed.

Needs ntfs-3g. --control names the database survey.db.
"""

from merge_driver import *

PATH = "survey.db" if IS_CONTROL else "Survey.db"
root = create_root()
relay = Relay(root)
mount_image(root / "drive", "ntfs")
alice, bob = create_team(root, relay, {"bob": "writer"}, {"bob": root / "drive/work"})
run_sql(alice.directory / PATH, "pragma journal_mode=wal", "create table birds(ring)")
sync_devices(alice, bob)
time.sleep(3)
sync_devices(bob)
connection = sqlite3.connect(bob.directory / PATH, isolation_level=None)
connection.execute("insert into birds values ('R01')")
time.sleep(3)
sync_devices(bob, bob, alice)
row_count, verdict = len(run_sql(alice.directory / PATH, "select * from birds")), bob.get_verdict()
connection.close()
report_result(
    row_count == 1 or verdict != "safe", "Alice gets the row, or Bob's verdict is not safe", f"row_count={row_count}, verdict={verdict}"
)
