# Bug: access3-2
"""MB-11, OR-6: the remover's sync does not end the invitation of a device that another admin imported concurrently for the removed person.

--control: Ann syncs before her import.
"""

from membership import *

root = set_up()
relay = Relay(root)
alice, laptop, tablet = create_organization(root, relay), Device(root, "laptop"), Device(root, "tablet")
links = alice.import_rows(["Bob,laptop,,,birds,writer"])
sync_devices(alice)
laptop.join_invitation(links["Bob"], "birds")
ann = add_organization_admin(root, relay, alice, "ann")
alice.run("organization", "remove", "Bob")
sync_devices(alice, *([ann] if IS_CONTROL else []))
link = ann.import_rows(["Bob,laptop;tablet,,,birds,writer"]).get("Bob")
require(link or IS_CONTROL, "Ann's import printed no invitation")
sync_devices(*[ann, alice] * 3)
alice.run("--repository", "birds", "apply", stdin=b'{"path": "later.txt", "text": "written after the removal"}\n')
sync_devices(alice)
if link:
    tablet.join_invitation(link, "birds", expected=None)
sync_devices(alice, ann, alice, tablet)
actual = (alice.get_role(tablet, "birds"), tablet.read("later.txt"))
report_result(
    "the role of Bob's tablet in birds, and its copy of later.txt: (None, None)",
    actual,
    actual == (None, None),
)
