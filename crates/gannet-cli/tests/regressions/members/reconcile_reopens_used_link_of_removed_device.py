# Bug: operator9-6
# Variants: --import --one-repository --none --known-exclusion
"""MB-3, OR-6: after `member remove --all` of a device, `reconcile` opens the link that it had used, which admits a second device.

Ann imports a lower role for Bob's open invitation. Bob joins before she syncs. Alice receives the join and removes his device, and both
admins sync. Alice reconciles, or with --import imports another person. With --one-repository she removes the device only from birds,
and nobody reconciles. With --none Ann ends the role and imports it again. With --known-exclusion Alice receives the end of the role
before the removal, and imports the role after it. --control: Ann changes nothing.
"""

from membership import *

root = set_up()
relay = Relay(root)
alice, bob, eve = create_organization(root, relay), Device(root, "bob"), Device(root, "eve")
alice.import_rows([",,,crew,birds;seals,reader"])
ann = add_organization_admin(root, relay, alice, "ann")
link = alice.import_rows(["Bob,,,,birds,writer"])["Bob"]
sync_devices(alice, ann)
if not IS_CONTROL:
    for role in ["none"] if "--known-exclusion" in sys.argv else ["none", "writer"] if "--none" in sys.argv else ["reader"]:
        ann.import_rows([f"Bob,,,,birds,{role}"])
bob.join_invitation(link, "birds")
sync_devices(bob, *[ann] * ("--known-exclusion" in sys.argv), alice)
if "--one-repository" in sys.argv:
    alice.run("--repository", "birds", "member", "remove", bob.key)
else:
    alice.run("member", "remove", bob.key, "--all")
sync_devices(*[alice, ann] * 3)
require(alice.get_role(bob, "birds") is None, "Bob's device is still a member")
if "--import" in sys.argv:
    alice.import_rows(["Dan,,,,seals,reader"])
elif "--known-exclusion" in sys.argv:
    alice.import_rows(["Bob,,,,birds,writer"])
elif "--one-repository" not in sys.argv:
    alice.run("organization", "reconcile")
alice.run("--repository", "birds", "apply", stdin=b'{"path": "new.txt", "text": "written after the removal"}')
sync_devices(*[alice, ann] * 2)
eve.join_invitation(link, "birds", expected=None)
sync_devices(alice, ann, alice, eve)
actual = (alice.get_role(eve, "birds"), eve.read("new.txt"))
report_result("the role of the link's second user and its copy of a new file: (None, None)", actual, actual == (None, None))
