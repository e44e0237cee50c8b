# Bug: merge2-9
"""MB-11: an admin edits a merged file, purges its earlier versions and is removed. No writer may commit that edit as the merge.

--control: the admin does not purge.
"""

from membership import *

root = set_up()
relay = Relay(root)
url, recovery_home, alice, ann, bob, carol = create_repository(root, relay, {"ann": "admin", "bob": "writer", "carol": "writer"})
bob.write("counts.csv", ("id,value\n" + "".join(f"{index},{generate_bytes(index, 8).hex()}\n" for index in range(600))).encode())
sync_devices(bob, carol)
bob.write("counts.csv", bob.read("counts.csv") + b"901,bob\n")
carol.write("counts.csv", carol.read("counts.csv") + b"902,carol\n")
sync_devices(bob, carol, bob, ann)
ann.write("counts.csv", ann.read("counts.csv") + b"903,ann\n")
ann.run("commit")
if not IS_CONTROL:
    ann.run("purge", "counts.csv", "--keep-current", "--recovery-home", recovery_home)
sync_devices(ann, bob, carol, ann)
require(b"903,ann" in bob.read("counts.csv"), "Bob did not get the edit")
alice.run("member", "remove", "ann")
sync_devices(*[alice, bob, carol] * 3)
has_edit = b"903,ann" in (alice.read("counts.csv") or b"")
report_result("Alice does not get the excluded edit", f"has the edit: {has_edit}", not has_edit)
