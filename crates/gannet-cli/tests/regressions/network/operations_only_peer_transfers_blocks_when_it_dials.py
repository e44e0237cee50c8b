# Bug: clients-21
"""NE-7: `--operations-only` does not apply to the connection that the same peer dials.

--control leaves the tablet out of the remotes of the peer.
"""

from network_driver import *

root = set_up()
relay = Relay(root)
_, (tablet, peer) = create_team(root, relay.url, ["tablet", "peer"])
relay.stop()
tablet_url, peer_url = (Daemon(device, "--listen", "127.0.0.1:0").process.stdout.readline().strip() for device in (tablet, peer))
tablet.run("remote", "add", peer_url, "--operations-only")
if not IS_CONTROL:
    peer.run("remote", "add", tablet_url)
time.sleep(2)
initial_bytes = get_wire_bytes()
tablet.write_file("sent.bin", os.urandom(2_000_000))
peer.write_file("received.bin", os.urandom(2_000_000))
time.sleep(15)
byte_count = get_wire_bytes() - initial_bytes
report_result("no block crosses the link", f"{byte_count} bytes for two files of 2 MB", byte_count < 500_000)
