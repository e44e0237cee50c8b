# Bug: grants9-1
# Variants: --raise --other-repository --used
"""MB-3: a link still admits a device after `invite revoke`, because another admin concurrently imported a new role for it.

Ann lowers the role of Bob's open invitation, or with --raise raises it. With --other-repository she also adds a repository.
With --used, Eve uses the link before either admin syncs. --control: Alice receives the import before she revokes the link.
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
ann.import_rows([f"Bob,,,,{'birds;seals' if '--other-repository' in sys.argv else 'birds'},{new_role}"])
if IS_CONTROL:
    sync_devices(ann, alice)
alice.run("invite", "revoke", link)
if "--used" in sys.argv:
    eve.join_invitation(link, "birds")
    sync_devices(eve)
sync_devices(*[alice, ann] * 3)
states = [item["state"] for item in alice.get_json("invite", "list")["invitations"] if item["name"] == "Bob"]
if "--used" not in sys.argv:
    eve.join_invitation(link, "birds", expected=None)
sync_devices(alice, ann, alice)
alice.try_run("organization", "reconcile")
actual = ("open" in states, [alice.get_role(eve, name) for name in ("birds", "seals")])
report_result("whether the link is open, and the roles of Eve: (False, [None, None])", actual, actual == (False, [None, None]))
