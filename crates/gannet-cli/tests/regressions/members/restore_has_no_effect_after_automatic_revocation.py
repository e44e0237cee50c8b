# Bug: access2-11
"""OR-6: `organization restore PERSON` grants the same devices again, also after a role change that was concurrent with the removal.

Alice runs `organization remove Bob` while Ann imports a lower role for him. --control: Ann syncs before her import.
"""

from membership import *

root = set_up()
relay = Relay(root)
alice, bob = create_organization(root, relay), Device(root, "bob")
links = alice.import_rows(["Bob,,,,birds,writer"])
sync_devices(alice)
bob.join_invitation(links["Bob"], "birds")
ann = add_organization_admin(root, relay, alice, "ann")
alice.run("organization", "remove", "Bob")
sync_devices(alice, *([ann] if IS_CONTROL else []))
ann.import_rows(["Bob,,,,birds,reader"])
ann.run("--repository", "birds", "sync")
sync_devices(ann, alice, ann, alice)
alice.run("organization", "restore", "Bob")
sync_devices(alice, ann, alice)
role = alice.get_role(bob, "birds")
report_result("Bob has a role in birds", role, role is not None)
