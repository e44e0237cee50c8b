# Bug: operator2-5
"""RE-10, MB-14: a member that has removed a relay never adds it when an admin announces it again.

--control announces a third relay in the last move.
"""

from relay_driver import *

root = set_up()
first, second, third = (Relay(root, name) for name in ["first", "second", "third"])
url, (admin, member) = create_team(root, first.url, ["admin", "member"])
target = third if IS_CONTROL else second
for old_relay, new_relay in [(first, second), (second, first), (first, target)]:
    admin.run("remote", "announce", new_relay.url, "--all")
    admin.run("sync", "--all")
    for _ in range(2):
        member.run("sync", "--all")
    for device in (admin, member):
        device.run("remote", "remove", f"127.0.0.1:{old_relay.port}", "--all")
names = [remote["name"] for remote in member.get_json("remote", "list")["remotes"]]
report_result(f"127.0.0.1:{target.port}" in names, f"the member's remote is 127.0.0.1:{target.port}", names)
