# Bug: known-B2
"""OF-8: a file is compacted, then updated, and a stale save drops the update, since the blocks of the editor's version are gone.

A colleague wrote both versions, so no custody rule keeps them.
--control leaves out `compact`.
"""

import random

from file_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
generator = random.Random(1)
rows = ["ring,site\n"] + [f"R{index:05},{generator.randbytes(16).hex()}\n" for index in range(500)]
bob_rows = [f"B{index:05},{generator.randbytes(16).hex()}\n" for index in range(20_000)]
bob.write_file("rings.csv", "".join(rows))
sync_devices(bob, alice)
require_condition(alice.read_file("rings.csv") == bob.read_file("rings.csv"), "rings.csv differs before the edits")
if not IS_CONTROL:
    alice.run_command("compact", "--trust-relay")
bob.write_file("rings.csv", "".join(rows[:1] + bob_rows + rows[1:]))
sync_devices(bob, alice)
require_condition(bob_rows[0].encode() in alice.read_file("rings.csv"), "Bob's rows did not arrive")
if not IS_CONTROL:
    alice.run_command("compact", "--trust-relay")
alice.write_file("rings.csv", "".join(rows[:10] + ["R00009,corrected\n"] + rows[11:]))
sync_devices(alice, bob)
is_kept = any(bob_rows[0].encode() in content for content in bob.read_files().values())
report_result(is_kept, "Bob's rows stay", f"{is_kept=}; Bob has {bob.list_files()}, status {bob.get_status()}")
