# Bug: access-14
"""MB-4, MB-13: an admin's removal of one of two devices that used a `device link` excludes its synced file.

--control: they used an invitation.
"""

from membership import *

root = set_up()
_, _, alice, bob, carol = create_repository(root, Relay(root), {"bob": "writer", "carol": "writer"})
link = get_link(bob.get_json(*(("invite", "create") if IS_CONTROL else ("device", "link"))))
sync_devices(bob, carol)
_, peer_url = carol.serve()
tablet, loser = Device(root, "tablet"), Device(root, "loser")
tablet.join_invitation(link, "birds")
loser.join_invitation(link, "birds", "--remote", peer_url)
loser.write("loser.txt", b"synced before the removal")
sync_devices(loser, carol, alice)
require(alice.read("loser.txt"), "loser.txt did not arrive")
alice.run("member", "remove", loser.key)
sync_devices(alice)
report_result("loser.txt stays", sorted(alice.get_tree()), alice.read("loser.txt") is not None)
