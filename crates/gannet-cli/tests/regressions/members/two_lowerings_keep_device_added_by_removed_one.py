# Bug: access15-1
"""Bob, an admin, lowers a lost tablet to reader and removes it. The tablet then adds another device. Alice has that grant, lacks
Bob's changes, and lowers the tablet too. The added device must read nothing that is written later.

--control removes the tablet without lowering it first.
"""

from membership import *

root = set_up()
url, _, alice, bob, tablet = create_repository(root, Relay(root), {"bob": "admin", "tablet": "writer"})
other = Device(root, "other")
if not IS_CONTROL:
    bob.run("member", "role", tablet.key, "reader")
bob.run("member", "remove", tablet.key)
tablet.run("member", "add", other.key)
sync_devices(tablet, alice)
alice.run("member", "role", tablet.key, "reader")
sync_devices(alice, bob, alice, bob, alice)
require(alice.get_role(tablet) is None, "the tablet is still a member")
bob.write("later.txt", b"after the removal")
sync_devices(bob)
other.try_run("clone", url, other.directory)
actual = (other.read("later.txt"), alice.get_role(other))
report_result("the added device's copy of later.txt and its role: (None, None)", actual, actual == (None, None))
