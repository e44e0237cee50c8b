# Bug: page-8
"""MB-9: lowering a role names the linked device that it lowers, and the open invitation that it ends.

--control: a promotion, which changes neither.
"""

from membership import *

root = set_up()
url, recovery_home, alice, bob = create_repository(root, Relay(root), {"bob": "writer"})
tablet, link = Device(root, "tablet"), get_link(bob.get_json("device", "link"))
invitation_id = bob.get_json("invite", "create", "--name", "Dana")["id"]
sync_devices(bob)
tablet.join_invitation(link, "birds")
sync_devices(alice)
result = alice.run("member", "role", bob.key, "admin" if IS_CONTROL else "reader")
actual = [key[:12].encode() in result.stdout + result.stderr for key in (tablet.key, invitation_id)]
report_result("the output names the tablet and the invitation if they change", actual, actual == [not IS_CONTROL] * 2)
