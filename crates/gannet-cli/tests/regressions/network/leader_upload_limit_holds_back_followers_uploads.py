# Bug: clients2-15
"""A site's leader has an upload limit of 2 kB/s. A follower with no limit saves 10 files of 30 kB on a 2 MB/s uplink.

Expected: the follower takes over after 5 T (about 9 s, at the capacity that it has measured), and is safe within 35 s.
--control: the leader has no limit.
"""

from network_driver import *

TIMEOUT_S = 35
root = set_up()
relay_host = Host("relay")
uplink = Uplink(relay_host, 0.005, 2_000_000)
names = ["first", "second"]
hosts = create_local_network(names)
relay = Relay(root, address="10.9.0.2", host=relay_host)
# With equal join numbers, the greater key leads.
follower, leader = sorted(create_team(root, relay.url, names, hosts)[1], key=lambda device: device.key)
uplink.delay_s = 0.15
follower.write_file("measurement.bin", os.urandom(1_000_000))
follower.run("sync")
leader.run("sync")
if not IS_CONTROL:
    leader.run("remote", "set", get_remote_name(leader), "--upload-limit", "2kB")
for device in (leader, follower):
    daemon = Daemon(device, "--listen", "0.0.0.0:0")
    require(daemon.wait_for_event("complete", 15), f"the daemon of {device.name} did not complete")
    time.sleep(2)
start_time = time.monotonic()
for index in range(10):
    follower.write_file(f"sample{index}.bin", os.urandom(30_000))
require(daemon.wait_for_event("committed", 10, start_time), "the follower did not commit")
is_safe = wait_until(lambda: follower.get_verdict()[0] == "safe", TIMEOUT_S, 0.5)
report_result(f"safe within {TIMEOUT_S} s", f"{follower.get_verdict()} after {time.monotonic() - start_time:.1f} s", is_safe)
