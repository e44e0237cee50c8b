# Bug: access12-1
# Variants: --writer --reissued
"""A writer removes its lost tablet, which then adds another device. An admin that lacks the removal lowers that writer to reader.
The added device reads nothing that is written later, since the removal's cutoff excludes its grant.

--writer adds that device as a writer. --reissued starts with an admin that was lowered to writer, and lowers only the tablet.
--control leaves the concurrent role change out.
"""

from membership import *

root, is_reissued = set_up(), "--reissued" in sys.argv
url, _, alice, laptop, carol = create_repository(root, Relay(root), {"laptop": "admin" if is_reissued else "writer", "carol": "writer"})
tablet, other = Device(root, "tablet"), Device(root, "other")
link = get_link(laptop.get_json("device", "link"))
laptop.run("sync")
tablet.join_invitation(link, "birds")
sync_devices(alice)
if is_reissued:
    alice.run("member", "role", laptop.key, "writer")
sync_devices(alice, laptop, carol, tablet)
laptop.run("member", "remove", tablet.key)
tablet.run("member", "add", other.key, "--role", "writer" if "--writer" in sys.argv else "reader")
sync_devices(tablet, alice)
if not IS_CONTROL:
    alice.run("member", "role", (tablet if is_reissued else laptop).key, "reader")
sync_devices(alice, laptop, alice, carol, laptop, alice, carol)
require(alice.get_role(tablet) is None, "the tablet is still a member")
carol.write("later.txt", b"after the removal")
sync_devices(carol)
other.try_run("clone", url, other.directory)
actual = (other.read("later.txt"), alice.get_role(other))
report_result("the added device's copy of later.txt and its role: (None, None)", actual, actual == (None, None))
