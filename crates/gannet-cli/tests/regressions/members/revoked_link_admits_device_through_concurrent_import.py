# Bug: access9-1
# Variants: --raise --none
"""MB-3: a device that uses a link after the relay has acknowledged `invite revoke` stays a member, and reads new work.

Ann concurrently imports a lower role for the open invitation, or with --raise a higher one. With --none she ends the role and imports
it again. Alice syncs, then Ann, then Eve joins. --control: Ann imports nothing.
"""

from membership import *

old_role, new_role = ("reader", "writer") if "--raise" in sys.argv else ("writer", "reader")
root = set_up()
relay = Relay(root)
alice, eve = create_organization(root, relay), Device(root, "eve")
alice.import_rows([",,,crew,birds;seals,reader"])
ann = add_organization_admin(root, relay, alice, "ann")
link = alice.import_rows([f"Bob,,,,birds,{old_role}"])["Bob"]
sync_devices(alice, ann)
if not IS_CONTROL:
    for role in ["none", old_role] if "--none" in sys.argv else [new_role]:
        ann.import_rows([f"Bob,,,,birds,{role}"])
alice.run("invite", "revoke", link)
sync_devices(alice, ann, ann)
eve.join_invitation(link, "birds", expected=None)
sync_devices(eve, *[alice, ann] * 3)
alice.run("organization", "reconcile")
alice.run("--repository", "birds", "apply", stdin=b'{"path": "new.txt", "text": "written after the revocation"}')
sync_devices(alice, ann, alice, eve)
actual = (alice.get_role(eve, "birds"), eve.read("new.txt"))
report_result("the role of Eve and her copy of a new file: (None, None)", actual, actual == (None, None))
