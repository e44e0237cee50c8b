# Bug: operator9-3
# Variants: --raise --none --linked
"""OR-6, MB-11: a concurrent `member role` keeps a removed person a member, who reads new work, although both admins have synced.

Bob joins by his link. Alice, who has not received the join, runs `organization remove Bob`, or with --none ends his role. Ann, who has
the join but not the removal, lowers his role with `member role`, or with --raise raises it.
With --linked she changes only the role of a tablet that Bob has linked. --control: Alice receives the join first.
"""

from membership import *

old_role, new_role = ("reader", "writer") if "--raise" in sys.argv else ("writer", "reader")
root = set_up()
relay = Relay(root)
alice, bob = create_organization(root, relay), Device(root, "bob")
alice.import_rows([",,,crew,birds;seals,reader"])
ann = add_organization_admin(root, relay, alice, "ann")
link = alice.import_rows([f"Bob,,,,birds,{old_role}"])["Bob"]
sync_devices(alice, ann)
bob.join_invitation(link, "birds")
if "--linked" in sys.argv:
    laptop, bob = bob, Device(root, "tablet")
    link = get_link(laptop.get_json("device", "link"))
    sync_devices(laptop)
    bob.join_invitation(link, "birds")
    sync_devices(bob, laptop)
sync_devices(bob, ann, *[alice] * IS_CONTROL)
require(ann.get_role(bob, "birds") == old_role, "Ann has not received the join")
if "--none" in sys.argv:
    alice.import_rows(["Bob,,,,birds,none"])
else:
    alice.run("organization", "remove", "Bob")
ann.run("--repository", "birds", "member", "role", bob.key, new_role)
sync_devices(*[alice, ann] * 3)
alice.run("--repository", "birds", "apply", stdin=b'{"path": "new.txt", "text": "written after the removal"}')
sync_devices(alice, bob)
actual = (alice.get_role(bob, "birds"), bob.try_run("cat", "new.txt").stdout or None)
report_result("the role of Bob and his copy of a new file: (None, None)", actual, actual == (None, None))
