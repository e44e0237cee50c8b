# Bug: clients2-17
"""An admin consents to a courier, and is later lowered to writer, a role that may consent.

Expected: the relay still serves the courier. --control: the role is not changed.
"""

from network_driver import *

root = set_up()
relay = Relay(root)
url, (owner, camp) = create_team(root, relay.url, ["owner", "camp"])
courier = Device(root, "courier")
owner.run("member", "role", camp.key, "admin")
owner.run("sync")
camp.run("sync")
camp.run("courier", "add", courier.key)
camp.run("sync")
owner.run("sync")
courier.run("clone", "--bare", url)
output = b"" if IS_CONTROL else owner.run("member", "role", camp.key, "writer").stdout
owner.run("sync")
result = courier.run("sync", "--all", expected=None)
report_result(
    "the courier's sync exits 0",
    f"exit status {result.returncode}, {result.stderr!r}; `member role` printed {output!r}",
    result.returncode == 0,
)
