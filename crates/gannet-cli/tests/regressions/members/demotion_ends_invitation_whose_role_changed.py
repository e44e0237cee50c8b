# Bug: access2-4
"""OR-4, MB-9: lowering an admin's role does not end another admin's open invitation that nobody meant to end.

Alice invites Bob. Ann imports another role for him and syncs. Alice, who has not synced, lowers Ann in `birds`.
--control: Ann imports nothing.
"""

from membership import *

root = set_up()
relay = Relay(root)
alice, bob = create_organization(root, relay), Device(root, "bob")
alice.import_rows(["Carol,,,,birds,reader"])
ann = add_organization_admin(root, relay, alice, "ann")
links = alice.import_rows(["Bob,,,,birds,reader"])
sync_devices(alice, ann)
if not IS_CONTROL:
    ann.import_rows(["Bob,,,,birds,writer"])
sync_devices(ann)
alice.run("--repository", "birds", "member", "role", ann.key, "writer")
sync_devices(alice, ann, alice)
result = bob.join_invitation(links["Bob"], "birds", expected=None)
report_result("join exits 0", f"{result.returncode} {result.stderr[-200:]}", result.returncode == 0)
