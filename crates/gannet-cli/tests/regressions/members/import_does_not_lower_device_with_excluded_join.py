# Bug: access9-6
"""OR-1: an import that lowers Bob to reader leaves his device a writer, because its join is excluded in another repository.

Bob joins birds. Ann, who has the join, gives him seals. Alice, who lacks it, ends his role in birds. After all syncs and `reconcile`,
Alice imports the role reader for seals. --control: Alice receives the join first.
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
sync_devices(bob, ann, *[alice] * IS_CONTROL)
ann.import_rows(["Bob,,,,seals,writer"])
alice.import_rows(["Bob,,,,birds,none"])
sync_devices(*[alice, ann] * 3)
alice.run("organization", "reconcile")
sync_devices(alice, ann)
require(alice.get_role(bob, "seals") == "writer", "Bob is no writer of seals")
alice.import_rows(["Bob,,,,seals,reader"])
sync_devices(*[alice, ann] * 2)
alice.run("organization", "reconcile")
actual = alice.get_role(bob, "seals")
report_result("the role of Bob's device in seals: reader", actual, actual == "reader")
