# Bug: access12-2
"""Bob, an admin, lowers a lost tablet to reader and removes it. The tablet then adds another device. Alice lacks both, and lowers Bob.
The added device reads nothing that is written later, since a lowered admin's removal also ends the grants beyond its cutoff.

--control removes the tablet without lowering it first.
"""

from membership import *

root = set_up()
url, _, alice, bob, tablet, carol = create_repository(root, Relay(root), {"bob": "admin", "tablet": "writer", "carol": "writer"})
other = Device(root, "other")
if not IS_CONTROL:
    bob.run("member", "role", tablet.key, "reader")
bob.run("member", "remove", tablet.key)
tablet.run("member", "add", other.key)
sync_devices(tablet, alice)
alice.run("member", "role", bob.key, "reader")
sync_devices(alice, bob, alice, carol, bob, alice, carol)
require(alice.get_role(tablet) is None, "the tablet is still a member")
carol.write("later.txt", b"after the removal")
sync_devices(carol)
other.try_run("clone", url, other.directory)
actual = (other.read("later.txt"), alice.get_role(other))
report_result("the added device's copy of later.txt and its role: (None, None)", actual, actual == (None, None))
