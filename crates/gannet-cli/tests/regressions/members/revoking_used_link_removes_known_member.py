# Bug: access9-2
# Variants: --lower
"""MB-3: `invite revoke` of a used link removes the device that is known to have used it, if another admin changed its role concurrently.

Ann imports a higher role for Bob's open invitation, or with --lower a lower one. Bob joins and syncs a file. Alice receives both, and
revokes the used link. Then Ann syncs. --control: Alice does not revoke the link.
"""

from membership import *

new_role = "reader" if "--lower" in sys.argv else "admin"
root = set_up()
relay = Relay(root)
alice, bob = create_organization(root, relay), Device(root, "bob")
alice.import_rows([",,,crew,birds;seals,reader"])
ann = add_organization_admin(root, relay, alice, "ann")
link = alice.import_rows(["Bob,,,,birds,writer"])["Bob"]
sync_devices(alice, ann)
ann.import_rows([f"Bob,,,,birds,{new_role}"])
bob.join_invitation(link, "birds")
bob.write("survey.txt", b"work of Bob")
sync_devices(bob, alice)
require(alice.get_role(bob, "birds") == "writer", "Alice has not received the join")
if not IS_CONTROL:
    alice.run("invite", "revoke", link)
sync_devices(*[alice, ann] * 3)
alice.run("organization", "reconcile")
sync_devices(alice, ann, alice)
# A lower role has a cutoff, which excludes the file.
has_file = new_role == "reader" or alice.try_run("--repository", "birds", "cat", "survey.txt").stdout == b"work of Bob"
actual = (alice.get_role(bob, "birds"), has_file)
report_result(f"the role of Bob, and whether his file stays: {(new_role, True)}", actual, actual == (new_role, True))
