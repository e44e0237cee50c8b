# Bug: access10-4
"""OR-1: no import or `reconcile` raises a member whose join is excluded in another repository (organization_load.py, seed 213).

Bob joins birds. Alice, who has the join, gives him seals. Ann, who lacks it, ends his role in birds. After all syncs he is a reader of
seals, but listed as closed. Alice imports the role writer there, and reconciles. --control: Ann receives the join first.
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
sync_devices(bob, alice, *[ann] * IS_CONTROL)
alice.import_rows(["Bob,,,,seals,reader"])
ann.import_rows(["Bob,,,,birds,none"])
sync_devices(*[alice, ann] * 3)
alice.run("organization", "reconcile")
require(alice.get_role(bob, "seals") == "reader", "Bob is no reader of seals")
closed_devices = next(person["closed_devices"] for person in alice.get_json("organization", "list")["people"] if person["name"] == "Bob")
alice.import_rows(["Bob,,,,seals,writer"])
sync_devices(*[alice, ann] * 2)
alice.run("organization", "reconcile")
actual = (closed_devices, alice.get_role(bob, "seals"))
report_result("the closed devices of Bob, and his role in seals: ([], 'writer')", actual, actual == ([], "writer"))
