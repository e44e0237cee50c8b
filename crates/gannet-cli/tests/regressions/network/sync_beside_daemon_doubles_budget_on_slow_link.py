# Bug: clients2-18
"""NE-6: a `sync` and a daemon do not count each other's traffic for 5 s, which exceeds the budget at 1 MB/s.

--control starts no daemon.
"""

from network_driver import *

BUDGET_BYTES = 5_000_000
root, relay_host = set_up(), Host("relay")
uplink = Uplink(relay_host, 0.02, 1_000_000)
relay = Relay(root, address="10.9.0.2", host=relay_host)
_, (ship, office) = create_team(root, relay.url, ["ship", "office"])
office.write_file("chart.tif", os.urandom(12_000_000))
office.run("sync")
ship.run("remote", "set", get_remote_name(ship), "--daily-budget", BUDGET_BYTES)
initial_bytes = uplink.byte_count
if not IS_CONTROL:
    Daemon(ship)
ship.run("sync", expected=(3,))
time.sleep(8)
byte_count = uplink.byte_count - initial_bytes
report_result(f"at most about {BUDGET_BYTES} bytes", f"{byte_count} bytes", byte_count < 1.3 * BUDGET_BYTES)
