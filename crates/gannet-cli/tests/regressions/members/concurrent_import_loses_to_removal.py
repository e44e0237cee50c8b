# Bug: access-6
# Variants: --member-remove --restore
"""MB-11, OR-6: a removal by name ends the grant of another repository that a second admin imports concurrently.

--member-remove removes with `member remove --all`. --restore undoes the removal afterwards. --control: Ann syncs first.
"""

from membership import *

root = set_up()
relay = Relay(root)
alice, bob = create_organization(root, relay), Device(root, "bob")
links = alice.import_rows(["Bob,,,,birds,writer", "Carol,,,,seals,writer"])
sync_devices(alice)
bob.join_invitation(links["Bob"], "birds")
ann = add_organization_admin(root, relay, alice, "ann")
alice.run(*(("member", "remove", "Bob", "--all") if "--member-remove" in sys.argv else ("organization", "remove", "Bob")))
sync_devices(alice, *([ann] if IS_CONTROL else []))
ann.import_rows(["Bob,,,,seals,writer"])
sync_devices(ann, alice, ann)
is_restored = "--restore" in sys.argv
if is_restored:
    alice.run("organization", "restore", "Bob")
    sync_devices(alice, ann, alice)
roles = [alice.get_role(bob, name) for name in ("birds", "seals")]
expected = ["writer" if is_restored else None] * 2
report_result(f"roles: {expected}", f"roles: {roles}", roles == expected)
