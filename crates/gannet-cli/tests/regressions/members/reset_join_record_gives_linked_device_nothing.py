# Bug: access7-5
# Variants: --link-again
"""HI-4: after the reset of `joins.json`, which may have listed removed devices, a linked device gets no new repository.

With --link-again it does, after it has used a new link. --control damages nothing, so it gets the repository.
"""

from membership import *

root = set_up()
relay = Relay(root)
_, _, alice = create_repository(root, relay, {})
tablet, link = Device(root, "tablet"), get_link(alice.get_json("device", "link"))
sync_devices(alice)
tablet.join_invitation(link, "birds")
sync_devices(tablet, alice)
if not IS_CONTROL:
    (alice.home / "joins.json").write_bytes(bytes(20))
    alice.run("verify", "--repair")
alice.run("init", alice.root / "seals", "--relay", relay.url)
sync_devices(alice, alice)
if "--link-again" in sys.argv and not IS_CONTROL:
    link = get_link(alice.get_json("device", "link"))
    sync_devices(alice)
    tablet.try_run("join", link, "--into", tablet.root)
    sync_devices(tablet, alice)
    alice.run("init", alice.root / "otters", "--relay", relay.url)
    sync_devices(alice, alice)
    name = "otters"
else:
    name = "seals"
actual, expected = alice.get_role(tablet, name) is not None, IS_CONTROL or "--link-again" in sys.argv
report_result(f"whether the tablet is a member of {name}: {expected}", actual, actual == expected)
