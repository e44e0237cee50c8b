# Bug: leads-4
"""docs/merging.md (`--tool` keeps $MERGED), OF-2: transactions that a merge tool committed to $MERGED-wal are dropped.

The tool commits and exits 0 without closing its connection. --control closes it, which checkpoints the log.
"""

import sys

from merge_driver import *

TOOL_SOURCE = f"""
import os, shutil, sqlite3
shutil.copyfile(os.environ["LOCAL"], os.environ["MERGED"])
rows = sqlite3.connect("file:" + os.environ["REMOTE"] + "?immutable=1", uri=True).execute("select * from birds").fetchall()
connection = sqlite3.connect(os.environ["MERGED"])
connection.executemany("insert or ignore into birds values (?)", rows)
connection.commit()
if {IS_CONTROL}:
    connection.close()
os._exit(0)
"""
root = create_root()
alice, bob = create_team(root, Relay(root), {"bob": "writer"})
run_sql(
    alice.directory / "birds.db", "pragma journal_mode=wal", "create table birds(ring primary key)", "insert into birds values ('base')"
)
sync_devices(alice, bob)
for device in (alice, bob):
    run_sql(device.directory / "birds.db", f"insert into birds values ('{device.name}')")
sync_devices(alice, bob, alice)
(root / "tool.py").write_text(TOOL_SOURCE)
result = alice.run_command("resolve", "birds.db", "--tool", f"{sys.executable} {root / 'tool.py'}", expected=(0,) if IS_CONTROL else None)
sync_devices(alice, bob)
rings = [ring for (ring,) in run_sql(bob.directory / "birds.db", "select ring from birds order by ring")]
report_result(
    rings == ["alice", "base", "bob"] or result.returncode != 0 and bool(bob.list_conflicts()),
    "3 rows, or a refusal that keeps the conflict",
    f"exit_status={result.returncode}, rings={rings}, files={bob.list_files()}, verdict={bob.get_verdict()}",
)
