# Bug: access4-7
# Requires: GANNET_0_4_0
"""MB-10, UP-3: `member remove --all` on release 0.4.0 removes a linked device that has won a contest.

Two devices use Bob's `device link`, and Alice removes one. Ann, on 0.4.0, later removes Bob with `--all`.
--control: Ann runs the current build.
"""

import pathlib

from membership import *

root = set_up()
url, _, alice, bob, carol = create_repository(root, Relay(root), {"bob": "writer", "carol": "writer"})
link = get_link(bob.get_json("device", "link"))
sync_devices(bob, carol)
_, peer_url = carol.serve()
tablet, loser = Device(root, "tablet"), Device(root, "loser")
tablet.join_invitation(link, "birds")
loser.join_invitation(link, "birds", "--remote", peer_url)
loser.write("loser.txt", b"synced before the removal")
sync_devices(loser, carol, alice)
alice.run("member", "remove", loser.key)
driver, new_binary = sys.modules["driver"], driver.BINARY
ann_binary = new_binary if IS_CONTROL else pathlib.Path(os.environ["GANNET_0_4_0"])
driver.BINARY = ann_binary
ann = Device(root, "ann")
driver.BINARY = new_binary
alice.run("member", "add", ann.key, "--name", "ann", "--role", "admin")
sync_devices(alice)
driver.BINARY = ann_binary
ann.run("clone", url, ann.directory)
ann.run("member", "remove", bob.key, "--all")
sync_devices(ann)
driver.BINARY = new_binary
sync_devices(alice, alice)
actual = (alice.get_role(bob), alice.get_role(tablet))
report_result("the roles of Bob and his tablet: (None, None)", actual, actual == (None, None))
