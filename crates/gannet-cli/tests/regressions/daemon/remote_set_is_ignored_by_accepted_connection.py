# Bug: network4-3
# Variants: --upload-limit
"""NE-7: `remote set --operations-only` does not stop a transfer on an open connection that the peer has dialled.

--upload-limit sets a limit of 10 kB/s instead. --control lets the tablet dial the peer.
"""

from network_driver import *

root = set_up()
relay = Relay(root)
peer_host = Host("peer")
_, (tablet, peer) = create_team(root, relay.url, ["tablet", "peer"])
relay.stop()
uplink = Uplink(peer_host, 0.02, 300_000)
peer.prefix = peer_host.prefix
tablet_url, peer_url = (
    Daemon(device, "--listen", f"{address}:0", "--no-discovery").process.stdout.readline().strip()
    for device, address in ((tablet, "10.9.0.1"), (peer, "10.9.0.2"))
)
# Nothing listens on port 9, as if the peer were behind a NAT.
tablet.run("remote", "add", peer_url if IS_CONTROL else replace_authority(peer_url, "10.9.0.2:9"), "--name", "peer")
if not IS_CONTROL:
    peer.run("remote", "add", tablet_url)
tablet.write_file("video.mp4", os.urandom(20_000_000))
require(wait_until(lambda: uplink.byte_count > 1_000_000, 30), "the transfer did not start")
tablet.run("remote", "set", "peer", *(["--upload-limit", "10kB"] if "--upload-limit" in sys.argv else ["--operations-only"]))


def is_rate_low():
    initial_bytes = uplink.byte_count
    time.sleep(4)
    rates.append((uplink.byte_count - initial_bytes) // 4)
    return rates[-1] < 30_000


rates = []
is_correct = wait_until(is_rate_low, 20)
report_result("under 30000 bytes per second within 20 s", f"rates {rates}", is_correct)
