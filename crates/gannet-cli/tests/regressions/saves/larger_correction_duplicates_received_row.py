# Bug: saves-2
"""OF-9: a correction of two cells of the only received CSV row is taken for a stale save, so both forms stay.

--control corrects one cell.
"""

from merge_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), {"bob": "writer"})
alice.write_file("counts.csv", CSV_BASE)
sync_devices(alice, bob)
bob.append_text("counts.csv", "B1,js,shag,7\n")
sync_devices(bob, alice)
expected = alice.read_text("counts.csv").replace("B1,js,shag,7", "B1,js,shag,8" if IS_CONTROL else "B1,js,tern,8")
alice.write_file("counts.csv", expected)
sync_devices(alice, bob, alice)
actual = bob.read_text("counts.csv")
report_result(actual == expected, "Bob has the file that Alice saved", f"it ends with {actual.splitlines()[-2:]}")
