# Bug: clients2-10
"""Two instruments with bare repositories join by invitation while the inviter is offline, and run daemons.

The first writes a reading before it knows the second. Expected: the second can read it within 15 s.
--control: the first has a working directory.
"""

from network_driver import *

root = set_up()
relay = Relay(root)
_, (admin,) = create_team(root, relay.url, ["admin"])
first, second, selector = Device(root, "first"), Device(root, "second"), ("--repository", "work")


def create_invitation():
    invitation = admin.get_json("invite", "create")["invitation"]
    admin.run("sync")
    return invitation


first.run("join", create_invitation(), *(("--into", first.root) if IS_CONTROL else ("--bare",)))
second.run("join", create_invitation(), "--bare")
first.run(*selector, "apply", stdin=json.dumps({"path": "reading.json", "text": "8"}).encode())
daemons = [Daemon(first), Daemon(second)]
require(all(daemon.wait_for_event("synced", 20) for daemon in daemons), "a daemon did not sync")
is_readable = wait_until(lambda: second.run(*selector, "cat", "reading.json", expected=None).stdout == b"8", 15, 0.2)
status = second.get_json(*selector, "status")
report_result(
    "reading.json is readable on the second device",
    f"readable: {is_readable}; {status['verdict']}, {[problem['kind'] for problem in status['problems']]}",
    is_readable,
)
