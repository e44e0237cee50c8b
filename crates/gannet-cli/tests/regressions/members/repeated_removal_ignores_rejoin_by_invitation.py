# Bug: access4-4
"""MB-11: the removal of an admin does not repeat that admin's removal of a device that was granted again since.

Ann removes Bob by mistake and invites him again, and he joins. Alice, who has not synced, removes Ann.
--control: Ann adds Bob again with `member add`.
"""

from membership import *

root = set_up()
relay = Relay(root)
_, _, alice, ann, bob = create_repository(root, relay, {"ann": "admin", "bob": "writer"})
ann.run("member", "remove", "bob")
sync_devices(ann)
if IS_CONTROL:
    ann.run("member", "add", bob.key, "--name", "bob")
    sync_devices(ann)
else:
    link = get_link(ann.get_json("invite", "create", "--name", "bob"))
    sync_devices(ann)
    bob.run("join", link, "--into", bob.root)
sync_devices(bob, ann)
require(ann.get_role(bob) == "writer", "Bob is not a member again")
alice.run("member", "remove", "ann")
sync_devices(alice, alice)
actual = alice.get_role(bob)
report_result("Bob's role: writer", actual, actual == "writer")
