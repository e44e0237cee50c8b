# Bug: access3-4
"""MB-14: lowering an admin who was a writer before counts as a removal, so members drop the relay that it announced.

--control: Ann was added as an admin.
"""

from membership import *

root = set_up()
old_relay, new_relay = Relay(root, "old-relay"), Relay(root, "new-relay")
url, recovery_home, alice, ann, bob = create_repository(root, old_relay, {"ann": "admin" if IS_CONTROL else "writer", "bob": "writer"})
alice.run("member", "role", "ann", "admin")
sync_devices(alice, ann)
ann.run("remote", "announce", new_relay.url)
sync_devices(ann, bob, bob, alice, alice)
require(len(bob.get_json("remote", "list")["remotes"]) == 2, "Bob did not add the announced relay")
alice.run("member", "role", "ann", "writer")
sync_devices(alice, bob, alice, bob)
counts = [len(device.get_json("remote", "list")["remotes"]) for device in (alice, bob)]
report_result("the remote counts of Alice and Bob: [2, 2]", counts, counts == [2, 2])
