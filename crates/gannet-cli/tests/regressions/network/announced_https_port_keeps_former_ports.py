# Bug: clients2-16
"""A member that can use only HTTPS syncs over an announced port, and keeps that port after the announcement of a wrong one.

The wrong port belongs to another relay, whose key does not match. With --control the relay keeps its first port.
"""

from network_driver import *

root = set_up()
relay_host = Host("relay")
uplink = Uplink(relay_host, 0.01)
relay, other_relay = (
    Relay(root, name, "--https", f"10.9.0.2:{port}", address="10.9.0.2", host=relay_host)
    for name, port in (("relay", 8443), ("other", 7443))
)
_, (admin, member) = create_team(root, relay.url, ["admin", "member"], [relay_host, None])
uplink.should_drop = lambda packet: packet[9] != 6 or not {7443, 8443, 9443} & set(struct.unpack("!HH", packet[20:24]))
port = 8443 if IS_CONTROL else 9443
admin.run("remote", "announce", relay.url.replace("https=8443", f"https={port}"))
admin.run("sync")
member.run("sync")
relay.stop()
relay.extra_arguments = ("--https", f"10.9.0.2:{port}")
relay.start()
admin.run("remote", "announce", relay.url.replace(f"https={port}", "https=7443"))
admin.run("sync")
exit_statuses = []
for _ in range(2):
    # Without the record of the last route, only the remote's settings name a port.
    shutil.rmtree(member.home / "links", ignore_errors=True)
    exit_statuses.append(member.run("sync", expected=None).returncode)
report_result([0, 0], exit_statuses, not any(exit_statuses))
