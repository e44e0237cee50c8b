# Bug: access5-2
# Variants: --writer
"""MB-9, MB-1: a contest winner's plain sync does not undo an admin's concurrent lowering of a device that the winner added.

The winner adds a tablet offline while Alice removes the other device. Alice receives that grant, and lowers the tablet to reader
while the winner's sync confirms it. The tablet then tries to commit a file. --writer: the invitation and the tablet are writers.
--control: the winner receives the lower role before it confirms anything.
"""

from membership import *

root = set_up()
role = "writer" if "--writer" in sys.argv else "admin"
url, _, alice, carol = create_repository(root, Relay(root), {"carol": "writer"})
link = get_link(alice.get_json("invite", "create", "--name", "Dan", "--role", role))
sync_devices(alice, carol)
_, peer_url = carol.serve()
winner, loser, tablet = (Device(root, name) for name in ("winner", "loser", "tablet"))
winner.join_invitation(link, "birds")
loser.join_invitation(link, "birds", "--remote", peer_url)
loser.write("loser.txt", b"synced before the removal")
winner.run("member", "add", tablet.key, "--role", role)
sync_devices(loser, carol, alice)
alice.run("member", "remove", loser.key)
winner.run("bundle", "create", root / "tablet.bundle")
alice.run("bundle", "apply", root / "tablet.bundle")
sync_devices(alice)
alice.run("member", "role", tablet.key, "reader")
require(alice.get_role(tablet) == "reader", "the tablet is not a reader")
sync_devices(*([alice] if IS_CONTROL else []), winner, winner, *[alice, winner] * 2)
tablet.run("clone", url, tablet.directory)
tablet.write("tablet.txt", b"written after the lowering")
sync_devices(tablet, alice)
actual = (alice.get_role(tablet), alice.read("tablet.txt"))
report_result("the tablet's role and Alice's copy of its file: ('reader', None)", actual, actual == ("reader", None))
