# Bug: access-4
# Variants: --raise
"""OR-4, OR-5: a device that joined concurrently with a lower role gets that role, and `organization remove` still finds it.

--raise raises the role. --control: the admin syncs before the import.
"""

from membership import *

root = set_up()
relay = Relay(root)
alice, bob = create_organization(root, relay), Device(root, "bob")
links = alice.import_rows(["Bob,,,,birds,writer"])
sync_devices(alice)
bob.join_invitation(links["Bob"], "birds")
sync_devices(*([alice] if IS_CONTROL else []))
role = "admin" if "--raise" in sys.argv else "reader"
alice.import_rows([f"Bob,,,,birds,{role}"])
sync_devices(alice)
roles = [alice.get_role(bob, "birds")]
new_links = alice.import_rows([f"Bob,,,,birds,{role}"])
roles.append(alice.get_role(bob, "birds"))
alice.run("organization", "remove", "Bob")
roles.append(alice.get_role(bob, "birds"))
report_result(f"the roles {role}, {role}, None and no new link", (roles, len(new_links)), roles == [role, role, None] and not new_links)
