# Bug: network4-1
# Variants: --leader-limit --leader-saves
"""SI-2: rate limits on the remote for a neighbour hold back a follower's download, which the relay serves in 2 s.

That remote has another address than the local network, as for a radio link. The relay has no limit, and the
uplink carries 2 MB/s. The follower saves a file, and then receives one of 600 kB. Expected: it arrives within 30 s.
--leader-limit sets the limits in the leader's remote for the follower. With --leader-saves the leader saves
600 kB of small files instead, and streams them to the follower. --control adds the remote without limits.
"""

from network_driver import *

TIMEOUT_S = 30
root = set_up()
relay_host = Host("relay")
uplink = Uplink(relay_host, 0.005, 2_000_000)
hosts = create_local_network(["first", "second"])
relay = Relay(root, address="10.9.0.2", host=relay_host)
*site, office = create_team(root, relay.url, ["first", "second", "office"], [*hosts, relay_host])[1]
# With equal join numbers, the greater key leads.
follower, leader = sorted(site, key=lambda device: device.key)
uplink.delay_s = 0.15
office.write_file("measurement.bin", os.urandom(1_000_000))
for device in (office, follower, leader):
    device.run("sync")
owner, peer = (leader, follower) if "--leader-limit" in sys.argv else (follower, leader)
daemon = Daemon(peer, "--listen", "0.0.0.0:0")
peer_url = replace_authority(daemon.process.stdout.readline().strip(), "10.1.0.99:7000")
daemon.stop()
owner.run("remote", "add", peer_url, *([] if IS_CONTROL else ["--upload-limit", "2kB", "--download-limit", "2kB"]))
for device in (leader, follower):
    daemon = Daemon(device, "--listen", "0.0.0.0:0")
    require(daemon.wait_for_event("complete", 30), f"the daemon of {device.name} did not complete")
    time.sleep(2)
start_time = time.monotonic()
follower.write_file("photo.jpg", os.urandom(300_000))
require(daemon.wait_for_event("committed", 20, start_time), "the follower did not commit")
require(wait_until(lambda: follower.get_verdict()[0] == "safe", 30, 0.5), "the relay does not hold photo.jpg")
if "--leader-saves" in sys.argv:
    writer, files = leader, {f"chart{index}.tif": os.urandom(50_000) for index in range(12)}
else:
    writer, files = office, {"chart.tif": os.urandom(600_000)}
for name, content in files.items():
    writer.write_file(name, content)
if writer is office:
    office.run("sync")


def has_files(device):
    return all(device.read_file(name) == content for name, content in files.items())


start_time = time.monotonic()
is_received = wait_until(lambda: has_files(follower), TIMEOUT_S, 0.2)
require(wait_until(lambda: has_files(leader), 10), "the leader did not receive the charts")
report_result(
    f"the follower has the charts within {TIMEOUT_S} s", f"{is_received} after {time.monotonic() - start_time:.1f} s", is_received
)
