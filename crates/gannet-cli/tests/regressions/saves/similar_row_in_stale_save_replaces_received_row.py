# Bug: saves-1
# Variants: --recreate
"""OF-8: a stale save replaces a received row, and only a notice says so.

The save appends a row that differs from the received one in one cell, which gives the bytes of a correction.
--recreate: the saving program deletes the file, and a commit runs before it writes the file again.
--control: the row differs in more cells, and the file is not deleted.
"""

import sys

from merge_driver import *

is_recreated = "--recreate" in sys.argv and not IS_CONTROL
root = create_root()
alice, bob = create_team(root, Relay(root), {"bob": "writer"})
alice.write_file("counts.csv", CSV_BASE)
sync_devices(alice, bob)
bob.append_text("counts.csv", "B1,js,shag,7\n")
sync_devices(bob, alice)
alice.read_bytes("counts.csv")
if is_recreated:
    (alice.directory / "counts.csv").unlink()
    alice.run_command("commit")
alice.write_file("counts.csv", CSV_BASE + ("A1,km,tern,2\n" if IS_CONTROL or is_recreated else "A1,js,shag,7\n"))
sync_devices(alice, bob, alice)
require_precondition("B1,js,shag,7" in str(alice.get_json("status")["notices"]), "no notice names the received row")
report_result(bob.has_text("B1,js,shag,7"), "Bob's row stays in a file", f"his files are {bob.list_files()}")
