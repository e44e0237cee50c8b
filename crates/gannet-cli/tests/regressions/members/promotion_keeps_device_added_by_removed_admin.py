# Bug: access15-2
"""Bob removes a lost tablet that is an admin. The tablet then adds another device. Alice has that grant, lacks the removal, and
changes the added device's role. That device must read nothing that is written later.

--control changes no role.
"""

from membership import *

root = set_up()
url, _, alice, bob = create_repository(root, Relay(root), {"bob": "admin"})
tablet, other = Device(root, "tablet"), Device(root, "other")
bob.run("member", "add", tablet.key, "--role", "admin")
sync_devices(bob)
tablet.run("clone", url, tablet.directory)
bob.run("member", "remove", tablet.key)
tablet.run("member", "add", other.key, "--role", "reader")
sync_devices(tablet, alice)
if not IS_CONTROL:
    alice.run("member", "role", other.key, "writer")
sync_devices(alice, bob, alice, bob, alice)
require(alice.get_role(tablet) is None, "the tablet is still a member")
bob.write("later.txt", b"after the removal")
sync_devices(bob)
other.try_run("clone", url, other.directory)
actual = (other.read("later.txt"), alice.get_role(other))
report_result("the added device's copy of later.txt and its role: (None, None)", actual, actual == (None, None))
