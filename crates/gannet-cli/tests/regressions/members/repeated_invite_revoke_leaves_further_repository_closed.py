# Bug: access10-2
"""OR-1: a device that a repeated `invite revoke` admits never gets back the repository that the first one took.

Bob joins birds, and Ann gives him seals. Alice, who lacks the join, revokes his link, so her sync removes him from seals. She repeats
`invite revoke`, which admits him, and imports his roles again. --control: she syncs before the first revocation.
"""

from membership import *

root = set_up()
relay = Relay(root)
alice, bob = create_organization(root, relay), Device(root, "bob")
alice.import_rows([",,,crew,birds;seals,reader"])
ann = add_organization_admin(root, relay, alice, "ann")
link = alice.import_rows(["Bob,,,,birds,writer"])["Bob"]
sync_devices(alice, ann)
bob.join_invitation(link, "birds")
sync_devices(bob, ann)
ann.import_rows(["Bob,,,,seals,writer"])
sync_devices(ann, *[alice] * IS_CONTROL)
for _ in range(2):
    alice.run("invite", "revoke", link)
    sync_devices(*[alice, ann] * 2)
require(alice.get_role(bob, "birds") == "writer", "the repeated revocation did not admit Bob")
alice.run("organization", "reconcile")
alice.import_rows(["Bob,,,,birds;seals,writer"])
sync_devices(alice, ann, alice)
actual = alice.get_role(bob, "seals")
report_result("the role of Bob in seals: writer", actual, actual == "writer")
