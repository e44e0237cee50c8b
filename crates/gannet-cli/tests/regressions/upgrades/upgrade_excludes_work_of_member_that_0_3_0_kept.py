# Bug: access2-1
# Requires: GANNET_0_3_0
"""BR-2, MB-11: an upgrade does not take a current member's synced work out of the files.

With 0.3.0, Alice removes Bob while Ann promotes him, so he stays a member. Alice knows that and runs `member add`, which
0.3.0 answers with "already a member". Bob adds Dave, and both sync work. Then Ann upgrades and runs a plain `sync`.
--control omits Alice's removal.
"""

import pathlib

from membership import *

new_binary = driver.BINARY
root = set_up()
sys.modules["driver"].BINARY = pathlib.Path(os.environ["GANNET_0_3_0"])
relay = Relay(root)
url, _, alice, ann, bob = create_repository(root, relay, {"ann": "admin", "bob": "writer"})
ann.run("member", "role", "bob", "admin")
if not IS_CONTROL:
    alice.run("member", "remove", "bob")
sync_devices(alice, ann, alice, bob, ann)
alice.run("member", "add", bob.key, "--role", "admin")
dave = Device(root, "dave")
bob.run("member", "add", dave.key, "--name", "dave")
bob.write("bob.txt", b"bob's season")
sync_devices(alice, bob)
dave.run("clone", url, dave.directory)
dave.write("dave.txt", b"dave's season")
sync_devices(dave, alice)
alice.write("summary.txt", b"builds on both")
sync_devices(alice, ann)
expected = ["bob.txt", "dave.txt", "summary.txt"]
require(sorted(ann.get_tree()) == expected, f"Ann has {sorted(ann.get_tree())} before the upgrade")
sys.modules["driver"].BINARY = new_binary
sync_devices(ann, alice)
files = sorted(alice.get_tree())
report_result(expected, f"{files}, roles of Bob and Dave: {[alice.get_role(bob), alice.get_role(dave)]}", files == expected)
