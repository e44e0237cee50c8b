# Bug: access-3
# Requires: GANNET_0_3_0
"""OR-1, OR-5: Alice takes Bob out of a group while Ann, on 0.3.0, gives it `seals`. He keeps `seals` through every sync.

--control: Ann has upgraded.
"""

import pathlib

from common import *

driver, new_binary = sys.modules["driver"], harness.BINARY
root = set_up()
relay = Relay(root)
alice, bob = create_organization(root, relay), Device(root, "bob")
alice.import_rows([",,,crew,birds,writer", "Carol,,,,seals,writer", f"Bob,,{bob.key},crew,,"])
ann, ann_binary = Device(root, "ann"), new_binary if IS_CONTROL else pathlib.Path(os.environ["GANNET_0_3_0"])
link = get_link(alice.get_json("invite", "create", "organization:galloway", "--role", "admin", "--name", "ann"))
sync_devices(alice)
driver.BINARY = ann_binary
ann.run("join", link, "--bare")
driver.BINARY = new_binary
sync_devices(alice)
alice.run("organization", "reconcile")
sync_devices(alice)
alice.import_rows(["Bob,,,crew,,none"])
driver.BINARY = ann_binary
ann.run("discover")
sync_devices(ann)
ann.import_rows([",,,crew,seals,reader"])
sync_devices(ann)
driver.BINARY = new_binary
sync_devices(alice, alice)
role = alice.get_role(bob, "seals")
report_result("Bob has no role in seals", role, role is None)
