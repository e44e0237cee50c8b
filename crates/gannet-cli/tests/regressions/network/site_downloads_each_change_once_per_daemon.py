# Bug: clients-17
"""docs/sites.md: three connected daemons behind one uplink each download the same small files from the relay.

--control runs one daemon.
"""

from network_driver import *

root = set_up()
relay_host = Host("relay")
uplink = Uplink(relay_host, delay_s=0.15, bytes_per_second=300_000)
relay = Relay(root, address="10.9.0.2", host=relay_host)
names = ["first"] if IS_CONTROL else ["first", "second", "third"]
_, (office, *devices) = create_team(root, relay.url, ["office", *names], [relay_host, *create_local_network(names)])
daemons = []
for device in devices:
    daemons.append(Daemon(device, "--listen", "0.0.0.0:0"))
    require(daemons[-1].wait_for_event("complete", 30), "a daemon did not connect")
time.sleep(15)
require(
    all(sum("connected to" in line for _, line in daemon.lines) >= len(names) for daemon in daemons), "the daemons did not find each other"
)
ratios = []
for batch_index in range(5):
    initial_bytes = uplink.byte_count
    for index in range(10):
        office.write_file(f"batch-{batch_index}/{index}.jpg", os.urandom(50_000))
    office.run("sync")
    require(wait_until(lambda: all(device.get_tree() == office.get_tree() for device in devices), 30, 0.5), "no convergence")
    time.sleep(5)
    ratios.append(round((uplink.byte_count - initial_bytes) / 500_000, 2))
report_result("each batch crosses the uplink about once", f"copies per batch: {ratios}", max(ratios) < 2)
