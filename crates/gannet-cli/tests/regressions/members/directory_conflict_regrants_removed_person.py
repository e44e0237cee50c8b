# Bug: access-3
"""OR-1, OR-5, MB-11: after one concurrent change of an entry, each admin reads its own version permanently.
A later, fully synced removal is undone by the other admin's unrelated import.

--control: the admins sync between their two changes.
"""

from membership import *

root = set_up()
relay = Relay(root)
alice, bob = create_organization(root, relay), Device(root, "bob")
alice.import_rows([f"Bob,,{bob.key},,birds,writer"])
ann = add_organization_admin(root, relay, alice, "ann")
alice.import_rows(["Bob,,,,birds,reader"])
if IS_CONTROL:
    sync_devices(alice, ann)
ann.import_rows(["Bob,,,,birds,admin"])
sync_devices(alice, ann, alice)
alice.import_rows(["Bob,,,,birds,none"])
sync_devices(alice, ann, alice)
require(ann.get_role(bob, "birds") is None, "the removal did not reach the second admin")
ann.import_rows(["Zoe,,,,birds,reader"])
sync_devices(ann, alice)
role = alice.get_role(bob, "birds")
are_equal = alice.run("organization", "list").stdout == ann.run("organization", "list").stdout
report_result(
    "Bob has no role, and both admins list the same directory", f"role: {role}, equal directories: {are_equal}", role is None and are_equal
)
