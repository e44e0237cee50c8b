# Bug: files4-1
# Variants: --plain-rename --other-directory --unread
"""OF-9: deleting a file in the commit that adds another one with the same CSV header gives a conflict, and undoes the deletion.

The users take turns, and nothing is renamed. --control commits the deletion before the new file exists.
With --plain-rename the new file is a renamed one, --other-directory gives it the same name elsewhere, and --unread deletes the update unread.
An unread update must return once, in a conflict, and a second deletion must end that.
"""

from mount_driver import *

HEADER = "plot,species,count\n"
root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
TABLE = HEADER + "".join(f"south-{index},tern,{index + 100}\n" for index in range(5))
name = "june/day1.csv" if "--other-directory" in sys.argv else "day2.csv"
bob.write_file("day1.csv", HEADER)
if "--plain-rename" in sys.argv:
    bob.write_file("draft.csv", TABLE)
sync_devices(bob, alice)
alice.write_file("day1.csv", HEADER + "".join(f"north-{index},gull,{index * 7}\n" for index in range(10)))
sync_devices(alice, bob)
if "--unread" not in sys.argv:
    require_condition(b"north-9" in bob.read_file("day1.csv"), "bob did not receive the rows")
(bob.directory / "day1.csv").unlink()
if IS_CONTROL:
    sync_devices(bob)
if "--plain-rename" in sys.argv:
    (bob.directory / "draft.csv").rename(bob.directory / name)
else:
    bob.write_file(name, TABLE)
sync_devices(bob, alice)
if "--unread" in sys.argv:
    if bob.list_files() != ["day1.csv", name] or b"north-9" not in alice.read_file("day1.csv") or not alice.list_conflicts():
        report_result(False, "the unread update stays, in a conflict", (bob.list_files(), alice.get_status()))
    (bob.directory / "day1.csv").unlink()
    sync_devices(bob, alice)
actual = [(device.list_files(), device.get_status()) for device in (alice, bob)]
expected = [([name], ("safe", []))] * 2
report_result(actual == expected, expected, actual)
