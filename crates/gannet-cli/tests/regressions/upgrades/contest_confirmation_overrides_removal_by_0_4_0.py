# Bug: access5-4
# Requires: GANNET_0_4_0
"""MB-11, UP-3: a contest winner's plain sync does not undo a concurrent removal, by release 0.4.0, of a device that the winner added.

The winner adds a tablet offline while Alice removes the other device. Ann, on 0.4.0, removes the tablet while the winner's sync
confirms it. Then Alice commits a file. --control: Ann syncs before the winner does.
"""

import pathlib

from membership import *

root = set_up()
driver, new_binary, old_binary = sys.modules["driver"], driver.BINARY, pathlib.Path(os.environ["GANNET_0_4_0"])
url, _, alice, carol = create_repository(root, Relay(root), {"carol": "writer"})
driver.BINARY = old_binary
ann = Device(root, "ann")
driver.BINARY = new_binary
alice.run("member", "add", ann.key, "--name", "ann", "--role", "admin")
link = get_link(alice.get_json("invite", "create", "--name", "Dan"))
sync_devices(alice, carol)
_, peer_url = carol.serve()
winner, loser, tablet = (Device(root, name) for name in ("winner", "loser", "tablet"))
winner.join_invitation(link, "birds")
loser.join_invitation(link, "birds", "--remote", peer_url)
loser.write("loser.txt", b"synced before the removal")
winner.run("member", "add", tablet.key)
sync_devices(loser, carol, alice)
alice.run("member", "remove", loser.key)
winner.run("bundle", "create", root / "tablet.bundle")
alice.run("bundle", "apply", root / "tablet.bundle")
sync_devices(alice)
driver.BINARY = old_binary
ann.run("clone", url, ann.directory)
ann.run("member", "remove", tablet.key)
sync_devices(*([ann] if IS_CONTROL else []))
driver.BINARY = new_binary
sync_devices(winner, winner)
driver.BINARY = old_binary
sync_devices(ann, ann)
driver.BINARY = new_binary
sync_devices(*[alice, winner] * 2)
alice.write("later.txt", b"written after the removal")
sync_devices(alice)
tablet.try_run("clone", url, tablet.directory)
actual = (alice.get_role(tablet), tablet.read("later.txt"))
report_result("the tablet's role and its copy of a later file: (None, None)", actual, actual == (None, None))
