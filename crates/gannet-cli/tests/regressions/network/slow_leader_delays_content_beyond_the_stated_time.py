# Bug: clients-25
# Variants: --follower-upload-limit
"""SI-2: a follower waits for a leader with a low download limit far longer than 5 T (about 70 s here).

The devices were cloned over another link, so they remember no capacity of this one.
The follower alone needs 8 s for the file. --control sets no limit.
--follower-upload-limit gives the follower an upload limit that is lower than the leader's download limit.
"""

from network_driver import *

root = set_up()
relay_host = Host("relay")
uplink = Uplink(relay_host, delay_s=0.005, bytes_per_second=300_000)
relay = Relay(root, address="10.9.0.2", host=relay_host)
names = ["first", "second"]
_, (office, *devices) = create_team(root, relay.url, ["office", *names], [relay_host, *create_local_network(names)])
# With equal join numbers, the greater key leads.
follower, leader = sorted(devices, key=lambda device: device.key)
uplink.delay_s = 0.15
if not IS_CONTROL:
    leader.run("remote", "set", get_remote_name(leader), "--download-limit", "5kB")
    if "--follower-upload-limit" in sys.argv:
        follower.run("remote", "set", get_remote_name(follower), "--upload-limit", "4kB")
for device in (leader, follower):
    require(Daemon(device, "--listen", "0.0.0.0:0").wait_for_event("complete", 30), "a daemon did not connect")
time.sleep(5)
office.write_file("chart.tif", content := random.Random(1).randbytes(2_000_000))
office.run("sync")
start_time, initial_bytes = time.monotonic(), uplink.byte_count
has_arrived = wait_until(lambda: follower.read_file("chart.tif") == content, 130, 0.5)
report_result(
    "the follower takes over, and has the file within 130 s",
    f"arrived: {has_arrived} after {time.monotonic() - start_time:.0f} s, {uplink.byte_count - initial_bytes} bytes on the uplink",
    has_arrived,
)
