# Bug: access-5
"""MB-11, BR-2: Alice's sync repeats a removal by an admin that she removed concurrently, without that admin's cutoff.

--control: Ann removes nobody.
"""

from membership import *

root = set_up()
_, _, alice, ann, bob = create_repository(root, Relay(root), {"ann": "admin", "bob": "writer"})
bob.write("survey.txt", b"synced before both removals")
sync_devices(bob, alice, ann)
if not IS_CONTROL:
    ann.run("member", "remove", "bob", "--cutoff", "none")
sync_devices(ann)
alice.run("member", "remove", "ann")
sync_devices(alice, alice)
expected, actual = ("writer" if IS_CONTROL else None, True), (alice.get_role(bob), alice.read("survey.txt") is not None)
report_result(f"Bob's role and whether Alice has survey.txt: {expected}", actual, actual == expected)
