# Bug: access-7
"""MB-10, MB-3, OR-1: an import grants a later repository to a used invitation. `discover` never joins it,
`member remove --all` leaves the invitation open, and the removed device joins with its old link.

--control: the admin syncs before the second import.
"""

from membership import *

root = set_up()
relay = Relay(root)
alice, bob = create_organization(root, relay), Device(root, "bob")
links = alice.import_rows(["Bob,,,,birds,writer"])
sync_devices(alice)
bob.join_invitation(links["Bob"], "birds")
if IS_CONTROL:
    sync_devices(alice)
alice.import_rows(["Bob,,,,birds;seals,writer"])
sync_devices(alice)
alice.run("organization", "reconcile")
sync_devices(alice, bob)
bob.run("discover")
is_discovered = (bob.root / "seals").exists()
sync_devices(alice)
alice.run("member", "remove", "Bob", "--all")
sync_devices(alice)
bob.join_invitation(links["Bob"], "seals", expected=None)
sync_devices(alice)
alice.run("organization", "reconcile")
role = alice.get_role(bob, "seals")
report_result(
    "`discover` joins seals before the removal, and the device has no role there afterwards",
    f"discovered: {is_discovered}, role after the removal: {role}",
    is_discovered and role is None,
)
