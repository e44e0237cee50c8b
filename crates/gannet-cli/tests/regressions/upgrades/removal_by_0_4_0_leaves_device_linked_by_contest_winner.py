# Bug: access5-1
# Requires: GANNET_0_4_0
"""MB-10, UP-3: `member remove --all` on release 0.4.0 removes a device that an admin linked while that admin was contested.

Two devices use an admin invitation. The winner links a tablet offline while Alice removes the other device.
Ann, on 0.4.0, later removes the winner with `--all`. Then Alice commits a file. --control: Ann runs the current build.
"""

import pathlib

from membership import *

root = set_up()
relay, driver, new_binary = Relay(root), sys.modules["driver"], driver.BINARY
ann_binary = new_binary if IS_CONTROL else pathlib.Path(os.environ["GANNET_0_4_0"])
url, _, alice, carol = create_repository(root, relay, {"carol": "writer"})
driver.BINARY = ann_binary
ann = Device(root, "ann")
driver.BINARY = new_binary
alice.run("member", "add", ann.key, "--name", "ann", "--role", "admin")
link = get_link(alice.get_json("invite", "create", "--name", "Dan", "--role", "admin"))
sync_devices(alice, carol)
_, peer_url = carol.serve()
winner, loser, tablet = (Device(root, name) for name in ("winner", "loser", "tablet"))
winner.join_invitation(link, "birds")
loser.join_invitation(link, "birds", "--remote", peer_url)
loser.write("loser.txt", b"synced before the removal")
device_link = get_link(winner.get_json("device", "link"))
server, winner_url = winner.serve()
tablet.join_invitation(device_link, "birds", "--remote", winner_url)
driver.kill(server)
sync_devices(loser, carol, alice)
alice.run("member", "remove", loser.key)
sync_devices(*[alice, winner] * 2, alice)
driver.BINARY = ann_binary
ann.run("clone", url, ann.directory)
ann.run("member", "remove", winner.key, "--all")
sync_devices(ann)
driver.BINARY = new_binary
sync_devices(alice, alice)
alice.write("later.txt", b"written after the removal")
sync_devices(alice)
tablet.try_run("sync", relay.url)
actual = (alice.get_role(winner), alice.get_role(tablet), tablet.read("later.txt"))
report_result(
    "the roles of the winner and its tablet, and the tablet's copy of a later file: (None, None, None)", actual, actual == (None,) * 3
)
