# Bug: access2-5
"""MB-12: `member add`, by an admin who knows of the removal, makes a device a member again.

Alice removes Bob while Ann promotes him. They exchange bundles, and each revokes the promotion. Ann then
adds Bob again. --control: Ann has Alice's revocation first.
"""

from membership import *

root = set_up()
relay = Relay(root)
url, _, alice, ann, bob = create_repository(root, relay, {"ann": "admin", "bob": "writer"})
ann.run("member", "role", "bob", "admin")
alice.run("member", "remove", "bob")
alice.run("bundle", "create", root / "alice-1")
ann.run("bundle", "create", root / "ann-1")
alice.run("bundle", "apply", root / "ann-1")
if IS_CONTROL:
    alice.run("bundle", "create", root / "alice-2")
ann.run("bundle", "apply", root / ("alice-2" if IS_CONTROL else "alice-1"))
require(ann.get_role(bob) is None, "Ann does not see Bob as removed")
ann.run("member", "add", bob.key, "--name", "bob", "--role", "writer")
sync_devices(ann, bob)
bob.write("survey.txt", b"written after Ann added Bob again")
sync_devices(bob, ann)
require(ann.read("survey.txt") is not None, "survey.txt did not arrive")
sync_devices(alice, ann)
actual = (ann.get_role(bob), sorted(ann.get_tree()))
report_result(("writer", ["survey.txt"]), actual, actual == ("writer", ["survey.txt"]))
