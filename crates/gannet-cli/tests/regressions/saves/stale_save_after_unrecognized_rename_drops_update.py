# Bug: limits-2
# Variants: --reused-name --other-depth --opaque
"""OF-8: one commit appends a row to a file and changes its name. A stale save under the new name drops that row, with no notice.

--reused-name commits the row and the rename separately, and then gives the old name to a new file.
--other-depth keeps the name, and moves the edited file to another depth beside a new file of that name.
--opaque uses a file without lines or rows.
--control saves an edit of the update.
"""

import random

from mount_driver import *

ROWS = b"plot,count\n" + "".join(f"north-{index},{index * 7}\n" for index in range(50)).encode()
if "--opaque" in sys.argv:
    ROWS = random.Random(1).randbytes(20000)
UPDATE, EDIT, OTHER_CONTENT = b"colony-1,9001\n", b"tide,table\n", b"species\ngannet\n"
old_path, new_path = "site/counts.csv", "archive/may/north/counts.csv" if "--other-depth" in sys.argv else "site/may.csv"
root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file(old_path, ROWS)
sync_devices(alice, bob)
buffer = bob.read_file(old_path)
alice.write_file(old_path, ROWS + UPDATE)
if "--reused-name" in sys.argv:
    alice.run_command("commit")
(alice.directory / new_path).parent.mkdir(parents=True, exist_ok=True)
(alice.directory / old_path).rename(alice.directory / new_path)
if "--reused-name" in sys.argv:
    alice.run_command("commit")
    alice.write_file(old_path, OTHER_CONTENT)
if "--other-depth" in sys.argv:
    alice.write_file("archive/may/south/counts.csv", OTHER_CONTENT)
sync_devices(alice, bob)
if IS_CONTROL:
    buffer = bob.read_file(new_path)
save_by_rename(bob.directory / new_path, buffer + EDIT)
sync_devices(bob, alice)
row_counts = [sum(row in content for content in alice.read_files().values()) for row in (UPDATE, EDIT)]
notices = [notice["kind"] for notice in bob.get_json("status")["notices"]]
report_result(all(row_counts), "both rows are in a file", f"row counts {row_counts}, bob's notices {notices}")
