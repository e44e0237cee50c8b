# Bug: saves12-1
# Variants: --several --renamed-twice --updated
"""A colleague renames and edits a file, and some program reads it here. A buffer of the old name is then saved over it.
The colleague's row must stay in a current file. Release 0.4.0 made that a conflict.

--several: the colleague also deletes tables that are nearer in size.
--renamed-twice: an earlier edited rename arrives first, and is not read. --updated: an update does.
--control: nothing reads the file.
"""

from mount_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("draft.csv", "id,count\n" + "".join(f"{index},{index * 7}\n" for index in range(20)))
other_names = ["first.csv", "second.csv"] if "--several" in sys.argv else []
for name in other_names:
    alice.write_file(name, name.ljust(len(alice.read_file("draft.csv")) + 1, "-"))
sync_devices(alice, bob)
buffer = bob.read_file("draft.csv")
for name in other_names:
    (alice.directory / name).unlink()
old_name = "draft.csv"
if "--updated" in sys.argv:
    alice.write_file(old_name, buffer + b"99,earlier\n")
    sync_devices(alice, bob)
if "--renamed-twice" in sys.argv:
    (alice.directory / old_name).unlink()
    old_name = "second draft.csv"
    alice.write_file(old_name, buffer + b"100,alice\n")
    sync_devices(alice, bob)
(alice.directory / old_name).unlink()
alice.write_file("counts.csv", buffer + b"100,alice\n" + b"101,alice\n" * (old_name != "draft.csv"))
sync_devices(alice, bob)
if not IS_CONTROL:
    bob.read_file("counts.csv")
bob.write_file("counts.csv", buffer.replace(b"\n5,35\n", b"\n5,bob\n"))
sync_devices(bob, alice)
content = b"".join(alice.read_files().values())
actual = [row for row in ("100,alice", "5,bob") if row.encode() in content]
report_result(len(actual) == 2, "both rows", (actual, bob.get_status(), bob.get_json("status")["notices"]))
