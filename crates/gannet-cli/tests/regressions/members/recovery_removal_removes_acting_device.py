# Bug: page-1
"""MB-2: a linked tablet that removes the lost creator with the recovery key is removed as its linked device.

--control: without --all.
"""

from membership import *

root = set_up()
url, recovery_home, alice = create_repository(root, Relay(root), {})
tablet, link = Device(root, "tablet"), get_link(alice.get_json("device", "link"))
sync_devices(alice)
tablet.join_invitation(link, "birds")
tablet.run("member", "--recovery-home", recovery_home, "remove", alice.key, *([] if IS_CONTROL else ["--all"]))
actual = (tablet.get_role(alice), tablet.get_role(tablet), tablet.sync_all().returncode)
report_result("the creator is removed, and the tablet syncs as an admin", actual, actual == (None, "admin", 0))
