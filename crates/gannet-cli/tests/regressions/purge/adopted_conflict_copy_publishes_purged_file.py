# Bug: adopt13-1
"""A directory is copied while a file is in conflict. An admin then purges that file, and a new member adopts the copy.
No version of the file may return, as none does from a copy without a conflict.

--control takes the copy without a conflict.
"""

import shutil

from membership import *

root = set_up()
_, recovery_home, alice, bob = create_repository(root, Relay(root), {"bob": "writer"})
for index in range(10):
    alice.write(f"plot-{index}.bin", generate_bytes(index))
alice.write("people.bin", generate_bytes(10))
if not IS_CONTROL:
    bob.write("people.bin", generate_bytes(11))
sync_devices(alice, bob, alice)
carol = Device(root, "carol")
shutil.copytree(alice.directory, carol.root / "birds", ignore=shutil.ignore_patterns(".gannet"))
alice.run("purge", "people.bin", "--recovery-home", recovery_home)
link = get_link(alice.get_json("invite", "create"))
sync_devices(alice, bob)
carol.join_invitation(link, "birds", "--adopt")
sync_devices(carol, bob)
actual = [path for path in bob.get_tree() if path.startswith("people")]
report_result("no version of people.bin on another device", actual, actual == [])
