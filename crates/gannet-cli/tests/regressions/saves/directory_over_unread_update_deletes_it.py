# Bug: unread12-2
"""Unread updates are replaced by directories of their names, while a daemon commits.
If it commits a file of such a directory before the deletion, the update must still stay in a current file.

--control stops the daemon first.
"""

from mount_driver import *

root, names = create_root(), [f"notes-{index}" for index in range(150)]
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
for name in names:
    alice.write_file(name, f"{name}\n")
for index in range(400):
    alice.write_file(f"other/{index}.txt", str(index))
sync_devices(alice, bob)
for name in names:
    alice.write_file(name, bob.read_file(name) + b"update\n")
sync_devices(alice, bob)
if not IS_CONTROL:
    bob.start_daemon()
    require_condition(wait_until(lambda: bob.count_events("complete"), 60), "the daemon did not sync")
for name in names:
    (bob.directory / name).unlink()
    bob.write_file(f"{name}/day1.txt", "day 1\n")
    time.sleep(0.03)
sync_devices(bob, alice, bob, alice)
contents = set(alice.read_files().values())
actual = [name for name in names if f"{name}\nupdate\n".encode() not in contents]
report_result(not actual, "no lost update", f"{len(actual)} lost: {actual[:5]}")
