# Bug: access4-8
"""MB-12: a device that an admin deliberately invites after `member remove --all` stays a member.

Alice removes Bob everywhere, and an import lists `seals` for him. Ann, who has both, invites him to `seals`, and he joins.
Ann then imports a row for Carol, and Alice runs a plain `sync --all`. --control: Ann uses `member add`.
"""

from membership import *

root = set_up()
relay = Relay(root)
alice, bob = create_organization(root, relay), Device(root, "bob")
link = alice.import_rows(["bob,,,,birds,writer", "carol,,,,seals,reader"])["bob"]
ann = add_organization_admin(root, relay, alice, "ann")
bob.join_invitation(link, "birds")
sync_devices(alice)
alice.run("member", "remove", "bob", "--all")
alice.import_rows(["bob,,,,seals,writer"])
sync_devices(alice, ann)
if IS_CONTROL:
    ann.run("--repository", "seals", "member", "add", bob.key, "--name", "bob")
else:
    link = get_link(ann.get_json("invite", "create", "seals", "--name", "bob"))
    sync_devices(ann)
    bob.join_invitation(link, "seals")
sync_devices(ann, alice)
require(alice.get_role(bob, "seals") == "writer", "Bob is not a member of `seals`")
ann.import_rows(["carol,,,,birds,reader"])
sync_devices(ann, alice)
role = alice.get_role(bob, "seals")
report_result("Bob's role in `seals`: writer", role, role == "writer")
