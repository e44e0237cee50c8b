# Bug: network5-2
"""NE-1: a daemon on an HTTPS-only network does not sync after the sign-in if the captive portal holds connections.

The portal answers DNS and accepts port 443 without a response. No interface changes at the sign-in.
HTTPS is the last route, which is probed every 2.1 s. With --control the name always resolves correctly.
The push takes at most about 15 s, and the bug delays it by 149 s or more.
"""

import socket

from network_driver import *

TIMEOUT_S = 90
root = set_up()
relay_host = Host("relay")
uplink = Uplink(relay_host, 0.02)
uplink.should_drop = lambda packet: packet[9] != 6 or 443 not in struct.unpack("!HH", packet[20:24])
relay = Relay(root, "relay", "--https", "10.9.0.2:443", address="10.9.0.2", host=relay_host)
hosts_file = root / "hosts"
hosts_file.write_text("10.9.0.2 relay.test\n")
run_shell(f"mount --bind {hosts_file} /etc/hosts; ip addr add 10.8.0.1/32 dev lo")
_, (laptop,) = create_team(root, replace_authority(relay.url, f"relay.test:{relay.port}"), ["laptop"])
portal, held_connections = socket.create_server(("10.8.0.1", 443)), []


def hold_connections():
    while True:
        held_connections.append(portal.accept())


threading.Thread(target=hold_connections, daemon=True).start()
uplink.is_up = False
if not IS_CONTROL:
    hosts_file.write_text("10.8.0.1 relay.test\n")
laptop.write_file("note.txt", b"observation\n")
daemon = Daemon(laptop)
require(wait_until(lambda: any("cannot reach" in line for _, line in daemon.lines), 90), "the daemon reported no outage")

hosts_file.write_text("10.9.0.2 relay.test\n")
uplink.is_up = True
is_pushed = daemon.wait_for_event("pushed", TIMEOUT_S)
report_result(f"the daemon pushes within {TIMEOUT_S} s of the sign-in", is_pushed, is_pushed)
