# Bug: access7-1
# Variants: --listed --unnamed
"""OR-6: the removal of Bob does not remove another member who used his link, and whose use it excludes.

Carol is a member of seals: by name, with --unnamed without one, and with --listed through the directory. She uses Bob's link to
birds, and Alice removes Bob before she has received that. --control: Carol does not use the link.
"""

from membership import *

root = set_up()
alice, carol = create_organization(root, Relay(root)), Device(root, "carol")
link = alice.import_rows([",,,crew,birds;seals,reader", "Bob,,,,birds,writer"])["Bob"]
if "--listed" in sys.argv:
    alice.import_rows([f"Carol,,{carol.key},,seals,writer"])
else:
    alice.run("--repository", "seals", "member", "add", carol.key, "--role", "writer", *["--name", "Carol"] * ("--unnamed" not in sys.argv))
sync_devices(alice)
if not IS_CONTROL:
    carol.join_invitation(link, "birds")
    sync_devices(carol)
alice.run("organization", "remove", "Bob")
sync_devices(alice, alice)
alice.run("organization", "reconcile")
sync_devices(alice)
actual = [alice.get_role(carol, name) for name in ("birds", "seals")]
report_result("the roles of Carol: [None, 'writer']", actual, actual == [None, "writer"])
