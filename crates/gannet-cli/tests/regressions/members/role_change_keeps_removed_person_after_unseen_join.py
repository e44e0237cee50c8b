# Bug: access7-1
# Variants: --raise --other-repository --only-sync
"""OR-6, MB-11: a person who was removed by name stays a member and reads new work, also after `reconcile`.

Bob joins by his link. Alice, who has not received the join, runs `organization remove Bob`. Ann, who has the join but not the
removal, imports another role for him: a lower one, or with --raise a higher one. With --other-repository she grants him
another repository. Both sync and reconcile. --only-sync raises the role, and nobody reconciles.
--control: Alice receives the join before the removal.
"""

from membership import *

old_role, new_role = ("reader", "writer") if {"--raise", "--only-sync"} & set(sys.argv) else ("writer", "reader")
name = "seals" if "--other-repository" in sys.argv else "birds"
root = set_up()
relay = Relay(root)
alice, bob = create_organization(root, relay), Device(root, "bob")
alice.import_rows([",,,crew,birds;seals,reader"])
ann = add_organization_admin(root, relay, alice, "ann")
link = alice.import_rows([f"Bob,,,,birds,{old_role}"])["Bob"]
sync_devices(alice, ann)
bob.join_invitation(link, "birds")
sync_devices(bob, ann, *[alice] * IS_CONTROL)
require(ann.get_role(bob, "birds") == old_role, "Ann has not received the join")
alice.run("organization", "remove", "Bob")
ann.import_rows([f"Bob,,,,{name},{new_role}"])
sync_devices(*[alice, ann] * 3)
for admin in (alice, ann) * ("--only-sync" not in sys.argv):
    admin.try_run("organization", "reconcile")
    sync_devices(*[alice, ann] * 2)
people = alice.get_json("organization", "list")["people"]
require(all(person["is_removed"] for person in people if person["name"] == "Bob"), "the directory does not record the removal")
alice.run("--repository", name, "apply", stdin=b'{"path": "new.txt", "text": "written after the removal"}')
sync_devices(alice, bob)
bob.try_run("discover")
actual = (alice.get_role(bob, name), bob.try_run("--repository", name, "cat", "new.txt").stdout or None)
report_result("the role of Bob and his copy of a new file: (None, None)", actual, actual == (None, None))
