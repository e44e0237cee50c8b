# Bug: access-35
# Variants: --late-push
"""MB-3: two admins change the role of one open invitation concurrently, and two devices then join with its link.

--late-push: the first device joins before Ann pushes her change. --control: only Alice changes the role.
"""

from membership import *

root = set_up()
relay = Relay(root)
alice, bob, other = create_organization(root, relay), Device(root, "bob"), Device(root, "other")
link = alice.import_rows(["Bob,,,,birds,reader"])["Bob"]
ann = add_organization_admin(root, relay, alice, "ann")
for admin in [alice] if IS_CONTROL else [alice, ann]:
    admin.import_rows(["Bob,,,,birds,writer"])
is_late = "--late-push" in sys.argv
sync_devices(alice, *([] if is_late else [ann]))
bob.join_invitation(link, "birds")
sync_devices(*([ann] if is_late else []))
other.join_invitation(link, "birds", expected=None)
sync_devices(alice, ann, alice)
alice.import_rows(["Bob,,,,birds;seals,writer"])
actual = (alice.get_role(bob, "birds"), alice.get_role(bob, "seals"), alice.get_role(other, "birds"))
report_result("Bob is a writer of both repositories, and the second device has no role", actual, actual == ("writer", "writer", None))
