# Bug: daemon2-2
# Variants: --silent
"""RE-9: with an operations-only relay up and a second relay down, `sync` exits 3 although no content is left to transfer.

--silent stops the second relay with SIGSTOP, so the sync also waits for its handshake timeout of 25 s.
--control leaves the first relay without the operations-only setting.
"""

from network_driver import *

root = set_up()
satellite_relay, port_relay = Relay(root, "satellite"), Relay(root, "port")
_, (alice,) = create_team(root, satellite_relay.url, ["alice"])
if not IS_CONTROL:
    alice.run("remote", "set", get_remote_name(alice), "--operations-only")
alice.run("remote", "add", port_relay.url)
alice.run("sync")
if "--silent" in sys.argv:
    port_relay.process.send_signal(signal.SIGSTOP)
else:
    port_relay.stop()
alice.write_file("notes.txt", b"3 nests\n")
start_time = time.monotonic()
result = alice.run("sync", expected=None)
duration_s = time.monotonic() - start_time
require(alice.get_verdict() == ("safe", []), "the verdict is not `safe`")
report_result("status 0 with a warning", f"status {result.returncode} after {duration_s:.1f} s: {result.stderr}", result.returncode == 0)
