# Bug: network5-1
# Variants: --download-limit
"""NE-7: a device uploads to a peer at twice that remote's `--upload-limit` if both daemons dial each other.

--control lets only the device with the limit dial. --download-limit sets the limit on the receiver.
The measurement starts before the files exist, so load can only lower the rate.
"""

from network_driver import *

LIMIT_BYTES_PER_SECOND, MEASURED_BYTES = 10_000, 250_000
root = set_up()
relay = Relay(root)
peer_host = Host("peer")
_, (tablet, peer) = create_team(root, relay.url, ["tablet", "peer"])
relay.stop()
uplink = Uplink(peer_host, 0.01, 2_000_000)
peer.prefix = peer_host.prefix
daemons = [Daemon(device, "--listen", f"{address}:0", "--no-discovery") for device, address in ((tablet, "10.9.0.1"), (peer, "10.9.0.2"))]
tablet_url, peer_url = (daemon.process.stdout.readline().strip() for daemon in daemons)
is_download = "--download-limit" in sys.argv
sender, receiver = (peer, tablet) if is_download else (tablet, peer)
tablet.run("remote", "add", peer_url, "--download-limit" if is_download else "--upload-limit", LIMIT_BYTES_PER_SECOND)
if not IS_CONTROL:
    peer.run("remote", "add", tablet_url)
for daemon in daemons[: 1 if IS_CONTROL else 2]:
    require(wait_until(lambda: any("connected to 10.9.0." in line for _, line in daemon.lines), 60), "a daemon did not connect")
sender.write_file("note.txt", b"observation\n")
require(wait_until(lambda: receiver.read_file("note.txt"), 60), "note.txt did not arrive")
sent_lengths, sender_address = [], bytes([10, 9, 0, 2 if is_download else 1])
uplink.should_drop = lambda packet: sent_lengths.append(len(packet) if packet[12:16] == sender_address else 0)
start_time = time.monotonic()
for index in range(100):
    sender.write_file(f"photo{index}.jpg", random.Random(index).randbytes(10_000))
require(wait_until(lambda: sum(sent_lengths) > MEASURED_BYTES, 180), f"fewer than {MEASURED_BYTES} bytes were sent")
rate = int(sum(sent_lengths) / (time.monotonic() - start_time))
report_result(f"about {LIMIT_BYTES_PER_SECOND} bytes per second", rate, rate < 1.4 * LIMIT_BYTES_PER_SECOND)
