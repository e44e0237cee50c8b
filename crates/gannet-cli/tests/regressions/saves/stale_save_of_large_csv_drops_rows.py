# Bug: known-B2
"""WD-12, OF-8: a stale save of a CSV file above 2 million records drops the rows that an update appended, with no conflict.

An indexer reads the update on Alice's device, and her script then writes its earlier data with one correction.
--control uses 1.9 million records.
"""

from file_driver import *

RECORD_COUNT = 1_900_000 if IS_CONTROL else 2_200_000
root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
content = ("fix,depth\n" + "".join(f"{index},{index % 97}\n" for index in range(RECORD_COUNT))).encode()
bob_rows = "".join(f"B{index},5\n" for index in range(20)).encode()
alice.write_file("dives.csv", content)
sync_devices(alice, bob)
bob.write_file("dives.csv", bob.read_file("dives.csv") + bob_rows)
buffer = alice.read_file("dives.csv")
sync_devices(bob, alice)
require_condition(bob_rows in alice.read_file("dives.csv"), "Bob's rows did not arrive")
alice.write_file("dives.csv", buffer.replace(b"\n10,10\n", b"\n10,11\n"))
sync_devices(alice, bob)

has_rows = any(bob_rows in content for content in bob.read_files().values())
report_result(
    has_rows,
    "Bob's 20 rows stay",
    f"they stay: {has_rows}; Bob has {bob.list_files()} of {len(content) >> 20} MiB, status {bob.get_status()}",
)
