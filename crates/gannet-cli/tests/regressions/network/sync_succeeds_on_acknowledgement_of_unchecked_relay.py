# Bug: network4-5
"""ST-5: `sync` exits 0 although its only relay for content is unreachable, and `status` says that content is not held.

That relay was synced by URL, stopped counting at a sync with the operations-only relay, and was then added as a remote.
--control leaves out the sync by URL.
"""

from network_driver import *

root = set_up()
_, (alice,) = create_team(root, Relay(root).url, ["alice"])
alice.run("remote", "set", get_remote_name(alice), "--operations-only")
ship_relay = Relay(root, "ship")
alice.write_file("survey.bin", os.urandom(900_000))
if not IS_CONTROL:
    alice.run("sync", ship_relay.url)
alice.run("sync", expected=(0, 3))
ship_relay.stop()
alice.run("remote", "add", ship_relay.url, "--name", "ship")
exit_status = alice.run("sync", expected=(0, 3)).returncode
verdict = alice.get_verdict()
report_result("exit status 3 unless the verdict is safe", (exit_status, verdict), exit_status == 3 or verdict[0] == "safe")
