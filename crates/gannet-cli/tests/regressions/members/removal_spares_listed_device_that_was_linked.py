# Bug: operator9-3
"""OR-6: the removal of Bob does not remove a device that he linked, if the directory lists it for somebody else.

Alice removes Bob before she has received his join. Ann lists the linked tablet as Carol's, with a lower role, which changes the role
of its grant. --control: Bob does not link the tablet.
"""

from membership import *

root = set_up()
relay = Relay(root)
alice, bob, tablet = create_organization(root, relay), Device(root, "bob"), Device(root, "tablet")
alice.import_rows([",,,crew,birds;seals,reader"])
ann = add_organization_admin(root, relay, alice, "ann")
link = alice.import_rows(["Bob,,,,birds,writer"])["Bob"]
sync_devices(alice, ann)
bob.join_invitation(link, "birds")
if not IS_CONTROL:
    link = get_link(bob.get_json("device", "link"))
    sync_devices(bob)
    tablet.join_invitation(link, "birds")
    sync_devices(tablet)
sync_devices(bob, ann)
alice.run("organization", "remove", "Bob")
ann.import_rows([f"Carol,,{tablet.key},,birds,reader"])
sync_devices(*[alice, ann] * 3)
actual = [alice.get_role(device, "birds") for device in (bob, tablet)]
report_result("the roles of Bob and of the tablet: [None, 'reader']", actual, actual == [None, "reader"])
