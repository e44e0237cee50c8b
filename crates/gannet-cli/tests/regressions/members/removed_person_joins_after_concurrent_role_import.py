# Bug: access3-7
"""MB-11, OR-4, OR-6: the open invitation of a removed person stays open if another admin changed that person's role concurrently.

--control: Ann syncs before her import.
"""

from membership import *

root = set_up()
relay = Relay(root)
alice, bob = create_organization(root, relay), Device(root, "bob")
links = alice.import_rows(["Bob,,,,birds,reader"])
ann = add_organization_admin(root, relay, alice, "ann")
alice.run("organization", "remove", "Bob")
sync_devices(alice, *([ann] if IS_CONTROL else []))
ann.import_rows(["Bob,,,,birds,writer"])
is_warned = b"warning" in b"".join(admin.sync_all().stderr for admin in [ann, alice] * 3)
alice.run("--repository", "birds", "apply", stdin=b'{"path": "later.txt", "text": "written after the removal"}\n')
sync_devices(alice)
bob.join_invitation(links["Bob"], "birds", expected=None)
sync_devices(alice, ann, alice, bob)
actual = (alice.get_role(bob, "birds"), bob.read("later.txt"))
report_result("Bob's role in birds, and his copy of later.txt: (None, None)", f"{actual}, warned: {is_warned}", actual == (None, None))
