# Bug: access-3
"""OR-5, MB-11: two admins import the same file, and the person joins with the second admin's link.
`organization remove` on the first admin's device exits 0 and leaves the device a member.

--control: the admins sync between their imports.
"""

from membership import *

root = set_up()
relay = Relay(root)
alice, bob = create_organization(root, relay), Device(root, "bob")
alice.import_rows(["Carol,,,,birds,writer"])
ann = add_organization_admin(root, relay, alice, "ann")
rows = ["Bob,,,,birds,writer", "Carol,,,,birds,writer"]
alice.import_rows(rows)
if IS_CONTROL:
    sync_devices(alice, ann)
links = ann.import_rows(rows)
sync_devices(alice, ann, alice)
bob.join_invitation(links["Bob"], "birds")
sync_devices(alice, ann)
output = alice.run("organization", "remove", "Bob").stdout.decode().strip()
sync_devices(alice, ann, alice)
role = alice.get_role(bob, "birds")
report_result("Bob's device is removed", f"output: {output!r}, role: {role}, its sync exits {bob.sync_all().returncode}", role is None)
