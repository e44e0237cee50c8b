# Bug: access2-7
# Variants: --other-admin
"""MB-12: a device that an admin deliberately adds after `member remove --all` stays a member.

Alice removes Bob everywhere, later adds him to `seals` with `member add`, and syncs. Ann then removes
Carol, which changes the directory, and Alice runs a plain `sync --all`. --other-admin: Ann adds him, after an import has listed `seals` for him. --control omits the removal.
"""

from membership import *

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
    if "--other-admin" in sys.argv:
        alice.import_rows(["Bob,,,,seals,writer"])
sync_devices(alice, ann)
(ann if "--other-admin" in sys.argv else alice).run("--repository", "seals", "member", "add", bob.key, "--name", "Bob")
sync_devices(alice, ann)
require(ann.get_role(bob, "seals") == "writer", "Bob was not added")
ann.run("member", "remove", "Carol", "--all")
sync_devices(ann, alice, ann)
role = alice.get_role(bob, "seals")
report_result("Bob's role in seals: writer", role, role == "writer")
