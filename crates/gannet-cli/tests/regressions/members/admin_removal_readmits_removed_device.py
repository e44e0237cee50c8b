# Bug: access-5
"""MB-11: Ann removes a laptop, which the relay then refuses. Alice removes Ann before she receives that.
The laptop is a member again, and reads what Ann's informed colleague writes afterwards.

--control: Alice syncs before she removes Ann.
"""

from membership import *

root = set_up()
_, _, alice, ann, laptop, carol = create_repository(root, Relay(root), {"ann": "admin", "laptop": "writer", "carol": "writer"})
ann.run("member", "remove", "laptop")
sync_devices(ann, carol, *([alice] if IS_CONTROL else []))
require(carol.get_role(laptop) is None, "the removal of the laptop did not reach Carol")
alice.run("member", "remove", "ann")
sync_devices(alice, carol, alice)
carol.write("later.txt", b"written after both removals")
sync_devices(carol, alice, laptop)
require(alice.read("later.txt"), "later.txt did not reach Alice")
actual = (alice.get_role(laptop), laptop.read("later.txt"))
report_result("the laptop has no role, and does not read later.txt", actual, actual == (None, None))
