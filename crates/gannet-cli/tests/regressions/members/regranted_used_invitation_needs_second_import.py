# Bug: access4-9
"""OR-4, OR-6: undoing a removal that excluded a concurrent join grants the used link again, and not its device.

Bob joins. Alice, who has not synced, ends his only repository, syncs, and imports it again. He runs `join` with the printed link.
--control: she repeats that import.
"""

from membership import *

root = set_up()
alice, bob = create_organization(root, Relay(root)), Device(root, "bob")
link = alice.import_rows(["Bob,,,,birds,writer"])["Bob"]
sync_devices(alice)
bob.join_invitation(link, "birds")
alice.import_rows(["Bob,,,,birds,none"])
sync_devices(alice, alice)
for _ in range(2 if IS_CONTROL else 1):
    link = alice.import_rows(["Bob,,,,birds,writer"]).get("Bob", link)
sync_devices(alice, alice)
bob.try_run("join", link, "--bare")
sync_devices(alice)
role = alice.get_role(bob, "birds")
report_result("Bob's role: writer", role, role == "writer")
