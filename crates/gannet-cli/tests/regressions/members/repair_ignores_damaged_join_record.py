# Bug: access7-5
"""HI-4: a damaged `joins.json` makes `discover` and `join` fail, while `verify --repair` finds nothing and no message names a remedy.

`verify` must report the damage, and the `join` must work after the repair. --control damages nothing.
"""

from membership import *

root = set_up()
relay = Relay(root)
_, _, alice = create_repository(root, relay, {})
alice.run("init", alice.root / "seals", "--relay", relay.url)
links = [get_link(alice.get_json("invite", "create", name, "--name", "Bob")) for name in ("birds", "seals")]
sync_devices(alice)
bob = Device(root, "bob")
bob.join_invitation(links[0], "birds")
require((bob.home / "joins.json").exists(), "the join wrote no joins.json")
if not IS_CONTROL:
    (bob.home / "joins.json").write_bytes(bytes(20))
verify_status = bob.try_run("verify").returncode
bob.try_run("verify", "--repair")
join_status = bob.try_run("join", links[1], "--into", bob.root).returncode
actual, expected = (verify_status, join_status), (0 if IS_CONTROL else 1, 0)
report_result(f"the exit statuses of `verify` and `join`: {expected}", actual, actual == expected)
