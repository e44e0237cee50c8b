# Bug: operator9-4
"""MB-7: after the reset of `joins.json` and a new link, leaving that link's repository ends the sharing with the linked device again.

Both devices still have `terns`, and nobody was removed. --control damages nothing.
"""

from membership import *

root = set_up()
relay = Relay(root)
_, _, alice = create_repository(root, relay, {})
tablet = Device(root, "tablet")


def link_tablet():
    link = get_link(alice.get_json("device", "link"))
    sync_devices(alice)
    tablet.join_invitation(link, "birds")
    sync_devices(tablet, alice)


def create_and_get_role(name):
    alice.run("init", alice.root / name, "--relay", relay.url)
    sync_devices(alice, alice)
    return alice.get_role(tablet, name)


link_tablet()
if not IS_CONTROL:
    (alice.home / "joins.json").write_bytes(bytes(20))
    alice.run("verify", "--repair")
link_tablet()
require(create_and_get_role("terns") == "admin", "the new link has no effect")
alice.run("--repository", "birds", "leave")
role = create_and_get_role("seals")
report_result("the tablet's role in the next repository: admin", role, role == "admin")
