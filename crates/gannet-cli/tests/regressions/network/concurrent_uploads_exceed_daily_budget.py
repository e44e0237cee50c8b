# Bug: network4-4
"""NE-6: six concurrent syncs that upload to one relay exceed the daily budget by far more than 5%.

--control runs one sync.
"""

from network_driver import *

BUDGET_BYTES = 5_000_000
root = set_up()
relay_host = Host("relay")
uplink = Uplink(relay_host, 0.002, 3_000_000)
relay = Relay(root, address="10.9.0.2", host=relay_host)
_, (ship,) = create_team(root, relay.url, ["ship"])
for index in range(6):
    ship.write_file(f"chart{index}.tif", os.urandom(4_000_000))
ship.run("commit")
ship.run("remote", "set", get_remote_name(ship), "--daily-budget", BUDGET_BYTES)
initial_bytes = uplink.byte_count
statuses = [process.wait() for process in [ship.spawn("sync") for _ in range(1 if IS_CONTROL else 6)]]
require(set(statuses) == {3}, f"the syncs exited with {statuses}")
time.sleep(2)
byte_count = uplink.byte_count - initial_bytes
report_result(f"at most about {BUDGET_BYTES} bytes", byte_count, byte_count < 1.2 * BUDGET_BYTES)
