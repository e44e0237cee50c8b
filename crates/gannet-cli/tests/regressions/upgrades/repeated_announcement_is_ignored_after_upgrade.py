# Bug: network4-6
# Requires: GANNET_0_3_0
"""A member of 0.3.0 removes an announced relay and is upgraded. The next announcement of that relay does not add it.

docs/members.md: "A repeated announcement adds a relay again that a member has removed."
--control uses the current build throughout.
"""

import network_driver
from network_driver import *

root = set_up()
relay, new_relay = Relay(root), Relay(root, "new")
if not IS_CONTROL:
    network_driver.BINARY = os.environ["GANNET_0_3_0"]
_, (admin, member) = create_team(root, relay.url, ["admin", "member"])


def announce_relay():
    """Returns the member's remotes after its next sync."""
    admin.run("remote", "announce", new_relay.url)
    admin.run("sync")
    member.run("sync")
    return member.get_json("remote", "list")["remotes"]


member.run("remote", "remove", announce_relay()[1]["name"])
network_driver.BINARY = BINARY
remote_count = len(announce_relay())
report_result("2 remotes", remote_count, remote_count == 2)
