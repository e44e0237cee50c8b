# Bug: access-12
"""OR-1: a device that joined under two names (a corrected spelling, or a laptop that changed hands) is removed and granted
in turn by imports of one unchanged file. Each removal excludes its offline work.

--control: the person joins with a new device.
"""

from membership import *

root = set_up()
relay = Relay(root)
alice, bob = create_organization(root, relay), Device(root, "bob")
links = alice.import_rows(["Bob Ker,,,,birds,writer"])
sync_devices(alice)
bob.join_invitation(links["Bob Ker"], "birds")
sync_devices(alice)
rows = ["Bob Kerr,,,,birds,writer"]
links = alice.import_rows(rows, "--replace")
sync_devices(alice)
if IS_CONTROL:
    bob = Device(root, "bob-2")
bob.join_invitation(links["Bob Kerr"], "birds")
roles = []
for _ in range(4):
    sync_devices(alice)
    alice.import_rows(rows)
    roles.append(alice.get_role(bob, "birds"))
report_result("the role is writer after each import", f"roles: {roles}", roles == ["writer"] * 4)
