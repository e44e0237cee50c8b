# Bug: access2-5
"""MB-13: `--widen-cutoff` of one device does not remove a member whom another admin added directly.

Bob adds Carol, and Alice removes Bob without having seen that. Ann adds Carol herself, and Carol syncs a file.
Alice, who has not synced again, keeps Bob's work with `--widen-cutoff`. --control: Alice syncs first.
"""

from membership import *

root = set_up()
relay = Relay(root)
url, _, alice, ann, bob = create_repository(root, relay, {"ann": "admin", "bob": "writer"})
carol = Device(root, "carol")
bob.run("member", "add", carol.key, "--name", "carol")
bob.write("bob.txt", b"bob's work")
sync_devices(bob)
alice.run("member", "remove", "bob")
sync_devices(alice, ann)
ann.run("member", "add", carol.key, "--name", "carol")
sync_devices(ann)
carol.run("clone", url, carol.directory)
carol.write("carol.txt", b"carol's work")
sync_devices(carol, *([alice] if IS_CONTROL else []))
alice.run("member", "remove", bob.key, "--widen-cutoff")
sync_devices(alice, ann, alice)
actual, expected = (alice.get_role(carol), sorted(alice.get_tree())), ("writer", ["bob.txt", "carol.txt"])
report_result(expected, actual, actual == expected)
