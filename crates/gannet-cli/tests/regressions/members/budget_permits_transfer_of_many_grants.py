# Bug: clients-10
# Variants: --old-relay
# Requires: GANNET_0_4_0
"""NE-6: an upload and a download that together need most of the 32 parts of a budget complete, over each protocol.

The link has a delay and losses. --old-relay uses release 0.4.0. --control sets no budget.
"""

import network_driver
from network_driver import *

BUDGET_BYTES, FILE_BYTES = 2_400_000, 850_000
root, exit_statuses = set_up(), {}
relay_host = Host("relay")
uplink = Uplink(relay_host, delay_s=0.01, bytes_per_second=2_000_000)
network_driver.BINARY = pathlib.Path(os.environ["GANNET_0_4_0"]) if "--old-relay" in sys.argv else BINARY
relay = Relay(root, "relay", "--https", "10.9.0.2:443", address="10.9.0.2", host=relay_host)
network_driver.BINARY = BINARY
for protocol in ("udp", "tcp", "https"):
    (root / protocol).mkdir()
    _, (office, ship) = create_team(root / protocol, relay.url, ["office", "ship"], [relay_host, None])
    ship.environment["GANNET_TRANSPORT"] = protocol
    for device in (office, ship):
        device.write_file(f"{device.name}.tif", random.Random(device.name).randbytes(FILE_BYTES))
    office.run("sync")
    ship.run("remote", "set", get_remote_name(ship), "--daily-budget", 0 if IS_CONTROL else BUDGET_BYTES)
    uplink.loss_rate = 0.005
    exit_statuses[protocol] = ship.run("sync", expected=None).returncode
    uplink.loss_rate = 0
    exit_statuses[protocol] += office.run("sync", expected=None).returncode
    require(exit_statuses[protocol] or ship.get_tree() == office.get_tree(), "the trees differ after complete syncs")
report_result("each sync exits with 0", exit_statuses, not any(exit_statuses.values()))
