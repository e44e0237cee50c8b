# Bug: network5-1
"""NE-7: a device uploads to a peer at twice that remote's `--upload-limit` if both daemons dial each other.

--control lets only the uploader dial.
"""

from harness import *

LIMIT_BYTES_PER_SECOND, MEASUREMENT_DURATION_S = 10_000, 15
root = set_up()
relay = Relay(root)
peer_host = Host("peer")
_, (tablet, peer) = create_team(root, relay.url, ["tablet", "peer"])
relay.stop()
uplink = Uplink(peer_host, 0.01, 2_000_000)
peer.prefix = peer_host.prefix
daemons = [Daemon(device, "--listen", f"{address}:0", "--no-discovery") for device, address in ((tablet, "10.9.0.1"), (peer, "10.9.0.2"))]
tablet_url, peer_url = (daemon.process.stdout.readline().strip() for daemon in daemons)
tablet.run("remote", "add", peer_url, "--upload-limit", LIMIT_BYTES_PER_SECOND)
if not IS_CONTROL:
    peer.run("remote", "add", tablet_url)
for daemon in daemons[: 1 if IS_CONTROL else 2]:
    require(wait_until(lambda: any("connected to 10.9.0." in line for _, line in daemon.lines), 20), "a daemon did not connect")
tablet.write_file("note.txt", b"observation\n")
require(wait_until(lambda: peer.read_file("note.txt"), 20), "the peer did not receive note.txt")
for index in range(100):
    tablet.write_file(f"photo{index}.jpg", os.urandom(10_000))
require(wait_until(lambda: uplink.byte_count > 100_000, 30), "the transfer did not start")
start_time, initial_bytes = time.monotonic(), uplink.byte_count
time.sleep(MEASUREMENT_DURATION_S)
rate = int((uplink.byte_count - initial_bytes) / (time.monotonic() - start_time))
report_result(f"about {LIMIT_BYTES_PER_SECOND} bytes per second", rate, rate < 1.7 * LIMIT_BYTES_PER_SECOND)
