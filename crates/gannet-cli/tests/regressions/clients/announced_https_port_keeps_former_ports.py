# Bug: clients2-16
"""A member that can use only HTTPS syncs over an announced port, and keeps that port after the announcement of a wrong one.

The wrong port belongs to another relay, whose key does not match. With --control the relay keeps its first port.
"""

from harness import *

root = set_up()
relay, other_relay = Relay(root, "relay", "--https", "127.0.0.1:8443"), Relay(root, "other", "--https", "127.0.0.1:7443")
_, (admin, member) = create_team(root, relay.url, ["admin", "member"])
port = 8443 if IS_CONTROL else 9443
admin.run("remote", "announce", relay.url.replace("https=8443", f"https={port}"))
admin.run("sync")
member.environment["GANNET_TRANSPORT"] = "https"
member.run("sync")
relay.stop()
relay.extra_arguments = ("--https", f"127.0.0.1:{port}")
relay.start()
admin.run("remote", "announce", relay.url.replace(f"https={port}", "https=7443"))
admin.run("sync")
exit_statuses = []
for _ in range(4):
    # Without the record of the last route, only the remote's settings name a port.
    shutil.rmtree(member.home / "links", ignore_errors=True)
    exit_statuses.append(member.run("sync", expected=None).returncode)
report_result([0] * 4, exit_statuses, not any(exit_statuses))
