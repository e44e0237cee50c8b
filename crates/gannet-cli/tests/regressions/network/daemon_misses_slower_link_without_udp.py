# Bug: operator9-5
"""NE-1, DA-5: after an outage, a daemon does not connect for 13 minutes over a link that drops UDP and has a round trip of 1.2 s.

Its last connection used UDP with a round trip of 40 ms. TCP is probed every 25 s. --control: the new link has a round trip of 0.6 s.
"""

from network_driver import *

UDP_PROTOCOL, OUTAGE_PROBE_COUNT, TIMEOUT_S = 17, 9, 40

root = set_up()
host = Host("ship")
uplink = Uplink(host, delay_s=0.02)
relay = Relay(root, address="10.9.0.1")
_, (device,) = create_team(root, relay.url, ["alice"], [host])
device.write_file("survey.txt", b"work")
device.run("commit")
probes = []


def drop_packet(packet):
    """Drops all UDP, and every other packet until the daemon has sent OUTAGE_PROBE_COUNT datagrams, which takes about 8 s."""
    is_udp = packet[0] >> 4 == 4 and packet[9] == UDP_PROTOCOL
    if is_udp:
        probes.append(packet)
    return is_udp or len(probes) < OUTAGE_PROBE_COUNT


uplink.delay_s, uplink.should_drop = 0.3 if IS_CONTROL else 0.6, drop_packet
daemon = Daemon(device)
require(wait_until(lambda: len(probes) >= OUTAGE_PROBE_COUNT, 90), f"the daemon sent {len(probes)} UDP probes")
is_pushed = daemon.wait_for_event("pushed", TIMEOUT_S)
report_result(f"whether the daemon pushes within {TIMEOUT_S} s of the link's return: True", is_pushed, is_pushed)
