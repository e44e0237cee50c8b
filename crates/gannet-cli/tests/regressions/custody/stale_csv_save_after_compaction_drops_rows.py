# Bug: known-B2
"""WD-12, OF-8: on a compacted device, a stale save of a CSV file drops the rows that an update inserted, with no conflict.

Bob inserts rows in his file. Alice compacts, an indexer reads the update, and her spreadsheet then saves its earlier
buffer. The blocks of both versions are gone, so only prefixes are compared. --control leaves out `compact`.
"""

import random

from file_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
generator = random.Random(1)
rows = ["ring,site,mass\n"] + [f"R{index:05},{generator.randbytes(8).hex()},{generator.randrange(2500, 3500)}\n" for index in range(5000)]
bob_rows = [f"B{index:05},east,3000\n" for index in range(20)]
bob.write_file("rings.csv", "".join(rows))
sync_devices(bob, alice)
require_condition(alice.read_file("rings.csv") == bob.read_file("rings.csv"), "rings.csv differs before the edits")
bob.write_file("rings.csv", "".join(rows[:2500] + bob_rows + rows[2500:]))
sync_devices(bob, alice)
if not IS_CONTROL:
    print("compact:", alice.run_command("compact").text)
require_condition(bob_rows[0].encode() in alice.read_file("rings.csv"), "Bob's rows did not arrive")
alice.write_file("rings.csv", "".join(rows[:10] + ["R00009,corrected,2999\n"] + rows[11:]))
sync_devices(alice, bob)

row_count = sum(any(row.encode() in content for content in bob.read_files().values()) for row in bob_rows)
report_result(row_count == len(bob_rows), "Bob's 20 rows stay", f"{row_count} stay; Bob has {bob.list_files()}, status {bob.get_status()}")
