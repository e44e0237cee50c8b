# Bug: clients-10
"""NE-6: each concurrent connection to one relay key spends the whole remaining daily budget.

The connections are two addresses of the relay, or a `sync` beside a daemon. --control uses one connection.
"""

from network_driver import *

BUDGET_BYTES = 5_000_000
root, totals = set_up(), {}
for case in ("two-addresses", "sync-beside-daemon"):
    (root / case).mkdir()
    relay = Relay(root / case)
    _, (ship, office) = create_team(root / case, relay.url, ["ship", "office"])
    office.write_file("chart.tif", random.Random(1).randbytes(30_000_000))
    office.run("sync")
    ship.run("remote", "set", get_remote_name(ship), "--daily-budget", BUDGET_BYTES)
    initial_bytes = get_wire_bytes()
    if case == "two-addresses" and not IS_CONTROL:
        ship.run("remote", "add", replace_authority(relay.url, f"localhost:{relay.port}"))
    elif not IS_CONTROL:
        Daemon(ship)
    ship.run("sync", expected=(3,))
    time.sleep(3)
    totals[case] = get_wire_bytes() - initial_bytes
report_result(f"at most about {BUDGET_BYTES} bytes", totals, max(totals.values()) < 1.2 * BUDGET_BYTES)
