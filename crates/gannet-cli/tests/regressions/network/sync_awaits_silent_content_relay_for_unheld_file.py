# Bug: daemon2-2
"""RE-9: beside an operations-only relay, `sync` awaits a silent relay for more than 2 s if a file is not held.

This guards the other side of absent_content_relay_fails_sync_without_content.py. --control does not pause the relay.
"""

import threading

from network_driver import *

PAUSE_S = 6
root = set_up()
satellite_relay, port_relay = Relay(root, "satellite"), Relay(root, "port")
_, (alice,) = create_team(root, satellite_relay.url, ["alice"])
alice.run("remote", "set", get_remote_name(alice), "--operations-only")
alice.run("remote", "add", port_relay.url)
alice.run("sync")
alice.write_file("chart.tif", os.urandom(100_000))
if not IS_CONTROL:
    port_relay.process.send_signal(signal.SIGSTOP)
    threading.Timer(PAUSE_S, port_relay.process.send_signal, [signal.SIGCONT]).start()
exit_status, verdict = alice.run("sync", expected=None).returncode, alice.get_verdict()
report_result("status 0 and `safe`", f"status {exit_status}, {verdict}", exit_status == 0 and verdict == ("safe", []))
