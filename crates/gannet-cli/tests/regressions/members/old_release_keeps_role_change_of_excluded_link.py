# Bug: access15-1
# Variants: --upgraded
# Requires: GANNET_0_4_0
"""Bob lowers a lost tablet and removes it. The tablet adds a device, and Ann, an admin on release 0.4.0, lowers both concurrently.
The relay runs 0.4.0 too. Once Bob has synced, the added device is no member on either release, and reads nothing that Ann writes.

--upgraded runs Bob on 0.4.0 too until all have synced, and then upgrades him. --control leaves Ann's lowering out.
"""

import pathlib

from membership import *

driver = sys.modules["driver"]
OLD_BINARY, NEW_BINARY = pathlib.Path(os.environ["GANNET_0_4_0"]), driver.BINARY

root = set_up()
bob_binary = OLD_BINARY if "--upgraded" in sys.argv else NEW_BINARY
driver.BINARY = OLD_BINARY
url, _, ann, bob, tablet = create_repository(root, Relay(root), {"bob": "admin", "tablet": "writer"})
other = Device(root, "other")
driver.BINARY = bob_binary
bob.run("member", "role", tablet.key, "reader")
bob.run("member", "remove", tablet.key)
driver.BINARY = OLD_BINARY
tablet.run("member", "add", other.key)
sync_devices(tablet, ann)
if not IS_CONTROL:
    ann.run("member", "role", tablet.key, "reader")
for binary, device in [(OLD_BINARY, ann), (bob_binary, bob)] * 2:
    driver.BINARY = binary
    sync_devices(device)
driver.BINARY = NEW_BINARY
role_on_new_release = bob.get_role(other)
sync_devices(bob)
driver.BINARY = OLD_BINARY
sync_devices(ann)
ann.write("later.txt", b"after the removal")
ann.run("sync")
other.try_run("clone", url, other.directory)
actual = (other.read("later.txt"), role_on_new_release, ann.get_role(other))
report_result("the added device's copy of later.txt and its role on each release: None", actual, actual == (None, None, None))
