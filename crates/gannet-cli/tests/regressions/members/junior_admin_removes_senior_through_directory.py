# Bug: remainders-1
"""MB-1: Ann lacks the rank to remove Bob, but her `organization remove` changes the directory. After her own removal,
an import about another person removes Bob.

--control omits her `organization remove`.
"""

from membership import *

root = set_up()
relay = Relay(root)
alice, bob = create_organization(root, relay), Device(root, "bob")
alice.import_rows([f"Bob,,{bob.key},,birds,admin"])
ann = add_organization_admin(root, relay, alice, "ann")
if not IS_CONTROL:
    ann.try_run("organization", "remove", "Bob")
sync_devices(ann, alice)
require(alice.get_role(bob, "birds") == "admin", "Ann had the rank to remove Bob")
alice.run("member", "remove", ann.key, "--all")
sync_devices(alice)
alice.import_rows(["Carol,,,,birds,writer"])
role = alice.get_role(bob, "birds")
report_result("Bob's role in birds: admin", role, role == "admin")
