# Bug: access2-10
# Requires: GANNET_0_3_0
"""MB-12: Ann, on 0.3.0, sees that the reader Bob is removed, and adds him again as a writer. The remover's sync removes him again.

Her grant names only 16 heads, because 20 members have committed offline. --control: 3 members commit.
"""

import pathlib

from membership import *

driver, new_binary, old_binary = sys.modules["driver"], driver.BINARY, pathlib.Path(os.environ["GANNET_0_3_0"])
root = set_up()
relay = Relay(root)
driver.BINARY = old_binary
writer_roles = {f"writer{index}": "writer" for index in range(3 if IS_CONTROL else 20)}
_, _, alice, ann, bob, *writers = create_repository(root, relay, {"ann": "admin", "bob": "reader", **writer_roles})
for device, commit_count in [(alice, 4), (writers[0], 10), *((writer, 1) for writer in writers[1:])]:
    for index in range(commit_count):
        device.write(f"{device.root.name}.txt", b"%d" % index)
        device.run("commit")
driver.BINARY = new_binary
alice.run("member", "remove", "bob")
sync_devices(alice)
driver.BINARY = old_binary
writers[0].run("device", "link")
sync_devices(*writers, ann)
require(ann.get_role(bob) is None, "Ann does not see Bob as removed")
ann.run("member", "add", bob.key, "--name", "bob", "--role", "writer")
sync_devices(ann, bob)
bob.write("survey.txt", b"written after Ann added Bob again")
sync_devices(bob, ann)
require(ann.read("survey.txt") is not None, "survey.txt did not arrive")
driver.BINARY = new_binary
sync_devices(alice)
actual = (alice.get_role(bob), alice.read("survey.txt") is not None)
report_result("Bob's role and whether Alice has survey.txt: ('writer', True)", actual, actual == ("writer", True))
