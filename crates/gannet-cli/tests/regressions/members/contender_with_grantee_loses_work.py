# Bug: access-14
"""MB-4, MB-13: removing one of two devices that used an invitation excludes its synced file if it has added a device.

--control: it has added none.
"""

from membership import *

root = set_up()
_, _, alice, carol = create_repository(root, Relay(root), {"carol": "writer"})
link = get_link(alice.get_json("invite", "create", "--name", "Bob"))
sync_devices(alice, carol)
_, peer_url = carol.serve()
first, second = Device(root, "first"), Device(root, "second")
first.join_invitation(link, "birds")
second.join_invitation(link, "birds", "--remote", peer_url)
first.write("first.bin", generate_bytes(1))
if not IS_CONTROL:
    first.run("member", "add", Device(root, "tablet").key)
sync_devices(first, second, carol, alice)
require(alice.read("first.bin"), "first.bin did not arrive")
alice.run("member", "remove", first.key)
sync_devices(alice)
report_result("first.bin stays", sorted(alice.get_tree()), alice.read("first.bin") is not None)
