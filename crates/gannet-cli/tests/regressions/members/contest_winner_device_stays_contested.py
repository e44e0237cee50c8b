# Bug: access4-6
# Variants: --admin --removed
"""MB-4: removing one of two devices that used an invitation decides the contest, also for a device that the winner added concurrently.

The winner adds a tablet offline while Alice removes the other device. After all syncs, Carol commits a file.
--admin invites an admin. --removed: Alice removes the tablet while the winner confirms it, and it must stay out.
--control: the winner syncs before the removal.
"""

from membership import *

root = set_up()
relay = Relay(root)
url, _, alice, carol = create_repository(root, relay, {"carol": "writer"})
link = get_link(
    alice.get_json("invite", "create", "--name", "Dan", "--role", "admin" if "--admin" in sys.argv or "--removed" in sys.argv else "writer")
)
sync_devices(alice, carol)
_, peer_url = carol.serve()
winner, loser, tablet = (Device(root, name) for name in ("winner", "loser", "tablet"))
winner.join_invitation(link, "birds")
loser.join_invitation(link, "birds", "--remote", peer_url)
loser.write("loser.txt", b"synced before the removal")
winner.run("member", "add", tablet.key)
sync_devices(*([winner] if IS_CONTROL else []), loser, carol, alice)
alice.run("member", "remove", loser.key)
is_removed = "--removed" in sys.argv
if is_removed:
    winner.run("bundle", "create", root / "tablet.bundle")
    alice.run("bundle", "apply", root / "tablet.bundle")
    sync_devices(alice)
    alice.run("member", "remove", tablet.key)
    sync_devices(winner, winner)
sync_devices(*[alice, winner, carol] * 2)
carol.write("later.txt", b"written after the decision")
sync_devices(*[carol, alice, winner] * 2)
tablet.run("clone", url, tablet.directory, expected=None)
actual = (tablet.read("later.txt") is not None, b"same invitation" in alice.run("status").stdout)
expected = (not is_removed, False)
report_result(f"the tablet reads a later file, and `status` reports a contest: {expected}", actual, actual == expected)
