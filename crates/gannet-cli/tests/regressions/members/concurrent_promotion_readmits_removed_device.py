# Bug: leads-1
# Variants: --member-add
"""MB-11: a promotion that is concurrent with a removal makes the removed device an admin.

--member-add promotes with `member add --role admin`. --control omits the promotion.
"""

import sys

from merge_driver import *

root = create_root()
alice, ann, bob = create_team(root, Relay(root), {"ann": "admin", "bob": "writer"})
if "--member-add" in sys.argv and not IS_CONTROL:
    ann.run_command("member", "add", bob.key, "--role", "admin")
elif not IS_CONTROL:
    ann.run_command("member", "role", "bob", "admin")
sync_devices(alice)
alice.run_command("member", "remove", "bob", "--all")
alice.write_file("later.txt", "written after the removal")
sync_devices(alice, ann, alice, ann)
sync_devices(bob, expected=None)
roles = [member["role"] for member in alice.get_json("member", "list")["members"] if member["key"][:64] == bob.key[:64]]
report_result(
    bob.read_bytes("later.txt") is None,
    "the removed device does not read later.txt",
    f"later.txt={bob.read_bytes('later.txt')}, roles={roles}, verdict of the remover={alice.get_verdict()}",
)
