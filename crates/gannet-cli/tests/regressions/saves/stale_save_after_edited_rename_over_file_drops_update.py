# Bug: saves9-7
# Variants: --fetched-later
"""OF-8: one commit appends a row to draft.csv and renames it over final.csv. A stale save under the new name must keep that row.

With --control, there is no earlier final.csv. With --fetched-later, the update of final.csv arrives in a later checkout.
"""

from mount_driver import *

IS_FETCHED_LATER = "--fetched-later" in sys.argv
TABLE = b"plot,count\n" + b"".join(b"north-%d,%d\n" % (row, row * 7) for row in range(2000 if IS_FETCHED_LATER else 50))
UPDATE = b"colony-1,9001\n"
root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("draft.csv", TABLE)
if not IS_CONTROL:
    alice.write_file("final.csv", TABLE.replace(b"north", b"south"))
sync_devices(alice, bob)
buffer = bob.read_file("draft.csv")
alice.write_file("draft.csv", TABLE + UPDATE)
(alice.directory / "draft.csv").rename(alice.directory / "final.csv")
sync_devices(alice)
if IS_FETCHED_LATER:
    bob.run_command("sync", "--no-content", expected=None)
    require_condition(IS_CONTROL or b"south" in bob.read_file("final.csv"), "the update arrived without its content")
sync_devices(bob)
require_condition(UPDATE in bob.read_file("final.csv"), "the update did not arrive")
save_by_rename(bob.directory / "final.csv", buffer + b"tide,table\n")
sync_devices(bob, alice)
print("notices:", bob.get_json("status")["notices"])
has_update = UPDATE in b"".join(alice.read_files().values())
report_result(has_update, "Alice's row is in a file", has_update)
