# Bug: access3-14
# Variants: --member-role
"""OR-6: `organization restore PERSON` grants nothing if two admins had lowered that person concurrently and one then removed it.

--member-role: Alice uses `member role`, which the directory does not record. --control: only Alice lowers the role.
"""

from membership import *

root = set_up()
relay = Relay(root)
alice, bob = create_organization(root, relay), Device(root, "bob")
links = alice.import_rows(["Bob,,,,birds,writer"])
sync_devices(alice)
bob.join_invitation(links["Bob"], "birds")
ann = add_organization_admin(root, relay, alice, "ann")
for admin in [alice] if IS_CONTROL else [alice, ann]:
    if admin is alice and "--member-role" in sys.argv and not IS_CONTROL:
        admin.run("--repository", "birds", "member", "role", bob.key, "reader")
    else:
        admin.import_rows(["Bob,,,,birds,reader"])
ann.run("organization", "remove", "Bob")
sync_devices(*[alice, ann] * 3)
require(alice.get_role(bob, "birds") is None, "the removal has no effect")
alice.run("organization", "restore", "Bob")
report_result("Bob's role: reader", alice.get_role(bob, "birds"), alice.get_role(bob, "birds") == "reader")
