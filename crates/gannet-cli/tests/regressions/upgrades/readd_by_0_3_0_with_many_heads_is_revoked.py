# Bug: access2-10
# Variants: --new-removal
# Requires: GANNET_0_3_0
"""MB-12: a device that a 0.3.0 admin added again, after it had received the removal, stays a member on upgraded devices.

Alice removes Bob while 20 members commit offline, and one creates a device link. Ann, on 0.3.0, syncs, sees Bob removed and adds him again.
Her grant names only 16 heads. --new-removal: Alice has upgraded before the removal. --control: 3 members commit.
"""

import pathlib

from membership import *

new_binary, old_binary = driver.BINARY, pathlib.Path(os.environ["GANNET_0_3_0"])
root = set_up()
relay = Relay(root)
sys.modules["driver"].BINARY = old_binary
writer_roles = {f"writer{index}": "writer" for index in range(3 if IS_CONTROL else 20)}
url, _, alice, ann, bob, *writers = create_repository(root, relay, {"ann": "admin", "bob": "writer", **writer_roles})
for device, commit_count in [(alice, 4), (writers[0], 10), *((writer, 1) for writer in writers[1:])]:
    for index in range(commit_count):
        device.write(f"{device.root.name}.txt", b"%d" % index)
        device.run("commit")
is_new_removal = "--new-removal" in sys.argv
sys.modules["driver"].BINARY = new_binary if is_new_removal else old_binary
alice.run("member", "remove", "bob")
sync_devices(alice)
sys.modules["driver"].BINARY = old_binary
writers[0].run("device", "link")
sync_devices(*writers, ann)
require(ann.get_role(bob) is None, "Ann does not see Bob as removed")
ann.run("member", "add", bob.key, "--name", "bob")
sync_devices(ann, bob)
bob.write("survey.txt", b"written after Ann added Bob again")
sync_devices(bob, ann, *([] if is_new_removal else [alice]))
require((ann if is_new_removal else alice).read("survey.txt") is not None, "survey.txt did not arrive")
sys.modules["driver"].BINARY = new_binary
sync_devices(alice)
actual = (alice.get_role(bob), alice.read("survey.txt") is not None)
report_result("Bob's role and whether Alice has survey.txt: ('writer', True)", actual, actual == ("writer", True))
