# Bug: access-2
# Requires: GANNET_0_3_0
"""MB-10: with 0.3.0, Alice promotes Bob's linked tablet. After the upgrade, `member remove --all` of Bob leaves it an admin.

--control: she promotes it after the upgrade.
"""

import pathlib

from membership import *

driver, new_binary = sys.modules["driver"], driver.BINARY
root = set_up()
relay = Relay(root)
driver.BINARY = pathlib.Path(os.environ["GANNET_0_3_0"])
_, _, alice, bob = create_repository(root, relay, {"bob": "writer"})
tablet = Device(root, "tablet")
link = get_link(bob.get_json("device", "link"))
sync_devices(bob)
tablet.join_invitation(link, "birds")
sync_devices(alice)
if IS_CONTROL:
    driver.BINARY = new_binary
for device in (tablet, bob):
    alice.run("member", "role", device.key, "admin")
sync_devices(alice)
driver.BINARY = new_binary
require(alice.get_role(tablet) == "admin", "the tablet is no admin")
alice.run("member", "remove", bob.key, "--all")
role = alice.get_role(tablet)
report_result("the tablet is removed", f"role: {role}", role is None)
