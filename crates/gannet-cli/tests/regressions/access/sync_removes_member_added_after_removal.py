# Bug: access2-7
"""MB-12: a device that an admin deliberately adds after `member remove --all` stays a member.

Alice removes Bob everywhere, later adds him to `seals` with `member add`, and syncs. Ann then removes
Carol, which changes the directory, and Alice runs a plain `sync --all`. --control omits the removal.
"""

from common import *

root = set_up()
relay = Relay(root)
alice, bob, carol = create_organization(root, relay), Device(root, "bob"), Device(root, "carol")
links = alice.import_rows(["Bob,,,,birds,writer", "Carol,,,,seals,writer"])
sync_devices(alice)
bob.join_invitation(links["Bob"], "birds")
carol.join_invitation(links["Carol"], "seals")
ann = add_organization_admin(root, relay, alice, "ann")
if not IS_CONTROL:
    alice.run("member", "remove", "Bob", "--all")
sync_devices(alice, ann)
alice.run("--repository", "seals", "member", "add", bob.key, "--name", "Bob")
sync_devices(alice, ann)
require(ann.get_role(bob, "seals") == "writer", "Bob was not added")
ann.run("member", "remove", "Carol", "--all")
sync_devices(ann, alice, ann)
role = alice.get_role(bob, "seals")
report_result("Bob's role in seals: writer", role, role == "writer")
