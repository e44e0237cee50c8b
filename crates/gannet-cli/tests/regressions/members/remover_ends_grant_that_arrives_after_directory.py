# Bug: access2-2
# Variants: --member-remove
"""MB-11: the remover ends a concurrently imported grant that arrives after the directory's change.

Ann's sync only warns of that grant. --member-remove removes with `member remove --all`. --control: Ann syncs first.
"""

from membership import *

root = set_up()
relay = Relay(root)
alice, bob = create_organization(root, relay), Device(root, "bob")
links = alice.import_rows(["Bob,,,,birds,writer", "Carol,,,,seals,writer"])
sync_devices(alice)
bob.join_invitation(links["Bob"], "birds")
ann = add_organization_admin(root, relay, alice, "ann")
command = ("member", "remove", "Bob", "--all") if "--member-remove" in sys.argv else ("organization", "remove", "Bob")
alice.run(*command)
sync_devices(alice, *([ann] if IS_CONTROL else []))
ann.import_rows(["Bob,,,,seals,writer"])
result = ann.sync_all()
is_warned = "has no revocation in seals" in str(result.stdout) + str(result.stderr)
alice.run("--repository", "organization:galloway", "sync")
alice.run("--repository", "seals", "sync")
sync_devices(ann)
actual, expected = (is_warned, ann.get_role(bob, "seals")), (not IS_CONTROL, None)
report_result(f"Ann's warning, and Bob's role in seals: {expected}", actual, actual == expected)
