# Bug: access9-4
# Variants: --member-role
"""MB-3: a grant to the user of a revoked link stays, if an admin who had the join wrote it concurrently with `invite revoke`.

Eve uses Bob's link. Alice, who has not received the join, revokes the link. Ann, who has it, imports another repository for Bob, or
with --member-role lowers the role by command. --control: Ann does that after she has received the revocation.
"""

from membership import *

root = set_up()
relay = Relay(root)
alice, eve = create_organization(root, relay), Device(root, "eve")
alice.import_rows([",,,crew,birds;seals,reader"])
ann = add_organization_admin(root, relay, alice, "ann")
link = alice.import_rows(["Bob,,,,birds,writer"])["Bob"]
sync_devices(alice, ann)
eve.join_invitation(link, "birds")
sync_devices(eve, ann)
alice.run("invite", "revoke", link)
if IS_CONTROL:
    sync_devices(alice, ann)
if "--member-role" in sys.argv:
    ann.run("--repository", "birds", "member", "role", eve.key, "reader", expected=None if IS_CONTROL else (0,))
else:
    ann.import_rows(["Bob,,,,seals,writer"])
sync_devices(*[alice, ann] * 3)
alice.run("organization", "reconcile")
sync_devices(alice, ann, alice)
actual = [alice.get_role(eve, name) for name in ("birds", "seals")]
report_result("the roles of Eve in birds and seals: [None, None]", actual, actual == [None, None])
