# Bug: network7-2
"""NE-6: the grants of a daily budget add traffic, so a download of 880 kB no longer fits into a budget of 1 MB.

The link has a round trip of 0.6 s and no losses. --control sets no budget, and checks that the sync takes under 1 MB.
"""

from network_driver import *

BUDGET_BYTES, FILE_BYTES = 1_000_000, 880_000
root = set_up()
relay_host = Host("relay")
uplink = Uplink(relay_host, 0.002, 20_000_000)
relay = Relay(root, address="10.9.0.2", host=relay_host)
_, (office, ship) = create_team(root, relay.url, ["office", "ship"], [relay_host, None])
ship.environment["GANNET_TRANSPORT"] = "udp"
office.write_file("chart.tif", random.Random(1).randbytes(FILE_BYTES))
office.run("sync")
ship.run("remote", "set", get_remote_name(ship), "--daily-budget", 0 if IS_CONTROL else BUDGET_BYTES)
uplink.delay_s, uplink.bytes_per_second = 0.3, 100_000
start_time, initial_bytes = time.monotonic(), uplink.byte_count
exit_status = ship.run("sync", expected=(0, 3)).returncode
byte_count = uplink.byte_count - initial_bytes
report_result(
    f"status 0 with under {BUDGET_BYTES} bytes",
    f"status {exit_status} with {byte_count} bytes after {time.monotonic() - start_time:.0f} s",
    exit_status == 0 and byte_count < BUDGET_BYTES,
)
