# Bug: access11-2
# Variants: --raised --old-relay
# Requires: GANNET_0_4_0
"""MB-11: Bob cannot remove his own tablet after an admin has lowered both, or with --raised, has raised only his laptop.

No admin syncs afterwards, except with --old-relay, whose release 0.4.0 needs an admin's revocation. --control: no role changes.
"""

import pathlib

from membership import *

driver, is_raised = sys.modules["driver"], "--raised" in sys.argv
root = set_up()
new_binary = driver.BINARY
driver.BINARY = pathlib.Path(os.environ["GANNET_0_4_0"]) if "--old-relay" in sys.argv else new_binary
relay = Relay(root)
driver.BINARY = new_binary
_, _, alice, bob, carol = create_repository(root, relay, {"bob": "reader" if is_raised else "writer", "carol": "writer"})
tablet, link = Device(root, "tablet"), get_link(bob.get_json("device", "link"))
sync_devices(bob)
tablet.join_invitation(link, "birds")
sync_devices(alice)
if not IS_CONTROL:
    alice.run("member", "role", bob.key, "writer" if is_raised else "reader")
sync_devices(alice, bob, tablet)
removal = bob.try_run("member", "remove", tablet.key)
sync_devices(bob, *[alice] * ("--old-relay" in sys.argv), carol)
carol.write("later.txt", b"after the removal")
sync_devices(carol, bob)
actual = (removal.returncode, tablet.sync_all().returncode, tablet.read("later.txt"), bob.read("later.txt"))
expected = (0, 1, None, b"after the removal")
report_result(
    f"the exit statuses of the removal and of the tablet's sync, and both copies of later.txt: {expected}", actual, actual == expected
)
