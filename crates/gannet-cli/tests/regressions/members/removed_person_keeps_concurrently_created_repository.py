# Bug: access3-8
# Variants: --report
"""MB-11, OR-6: the remover does not end a removed person's grant in a repository that another admin created concurrently.

Alice gets the repository by `discover`, and her syncs then leave the grant. --control: the repository existed before the removal.
--report: it existed too, and `gannet report` pulls the grant.
"""

from membership import *

root = set_up()
relay, uses_report = Relay(root), "--report" in sys.argv
alice, bob = create_organization(root, relay), Device(root, "bob")
links = alice.import_rows(["Bob,,,,birds,writer", *([",,,crew,whales,reader"] if IS_CONTROL or uses_report else [])])
sync_devices(alice)
bob.join_invitation(links["Bob"], "birds")
ann = add_organization_admin(root, relay, alice, "ann")
ann.run("--repository", "organization:galloway", "remote", "add", relay.url)
alice.run("organization", "remove", "Bob")
sync_devices(alice)
ann.import_rows(["Bob,,,,whales,writer"])
require(ann.get_role(bob, "whales") == "writer", "Ann's import did not grant whales")
sync_devices(ann)
if uses_report and not IS_CONTROL:
    alice.run("report")
sync_devices(alice)
alice.run("discover")
sync_devices(*[alice, ann] * 3)
report_result("Bob's role in whales: None", ann.get_role(bob, "whales"), ann.get_role(bob, "whales") is None)
