# Bug: access2-4
# Variants: --role
"""MB-9, MB-12: lowering an admin's role does not remove a member whom that admin had removed and added again.

Ann removes Bob by mistake, adds him again and syncs. Alice, who has not synced, lowers Ann to writer.
--role: Ann lowers Bob to reader and raises him again. --control: Ann changes nothing.
"""

from membership import *

root = set_up()
relay = Relay(root)
url, _, alice, ann, bob = create_repository(root, relay, {"ann": "admin", "bob": "writer"})
if "--role" in sys.argv and not IS_CONTROL:
    ann.run("member", "role", "bob", "reader")
    ann.run("member", "role", "bob", "writer")
elif not IS_CONTROL:
    ann.run("member", "remove", "bob")
    ann.run("member", "add", bob.key, "--name", "bob", "--role", "writer")
sync_devices(ann, bob)
bob.write("survey.txt", b"bob's work")
sync_devices(bob, ann)
require(ann.read("survey.txt") is not None, "survey.txt did not arrive")
alice.run("member", "role", "ann", "writer")
sync_devices(alice, bob, ann, bob, alice)
actual = (alice.get_role(bob), sorted(alice.get_tree()))
report_result(("writer", ["survey.txt"]), actual, actual == ("writer", ["survey.txt"]))
