# Bug: files10-7
"""A checkout that removes large tables and appends a row to a two-line one must not read the removed tables.

With --control, the small table has no update.
"""

import re
import shutil

from mount_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
for index in range(10):
    alice.write_file(f"raw/{index}.csv", b"".join(b"%d,%d\n" % (index, row) for row in range(500_000)))
alice.write_file("log.csv", b"day,count\n1,2\n")
sync_devices(alice, bob)
total_bytes = sum(map(len, bob.read_files().values()))
# Reading removes the files' unread marks, which this commit records.
bob.run_command("commit")
shutil.rmtree(alice.directory / "raw")
if not IS_CONTROL:
    alice.write_file("log.csv", b"day,count\n1,2\n3,4\n")
sync_devices(alice)
output = bob.run_command("sync", prefix=["sh", "-c", '"$@" && cat /proc/$$/io && true', "sh"]).text
require_condition(bob.list_files() == ["log.csv"], "the deletions did not arrive")
read_bytes = int(re.search(r"rchar: (\d+)", output)[1])
report_result(read_bytes < total_bytes // 2, f"fewer than {total_bytes // 2} bytes read", read_bytes)
