# Bug: operator2-16
"""RE-10, MB-14: lowering the role of the admin who announced a move silently returns members to the retired relay.

A `member role` that names the announced relay, as `member remove` does, passes.

--control leaves the role unchanged.
"""

from relay_driver import *

root = set_up()
old_relay = Relay(root, "old")
url, (creator, member) = create_team(root, old_relay.url, ["creator", "member"])
announcer = Device(root, "announcer")
creator.run("member", "add", announcer.key, "--role", "admin")
creator.run("sync")
announcer.run("clone", url, announcer.directory)
new_relay = Relay(root, "new", "--mirror", old_relay.url)
announcer.run("remote", "announce", new_relay.url, "--all")
for device in [announcer, creator, creator, member, member]:
    device.run("sync", expected=(0, 3))
new_relay.stop()
new_relay.arguments = []
new_relay.start()
creator.run("remote", "remove", f"127.0.0.1:{old_relay.port}", "--all")

is_warned = False
if not IS_CONTROL:
    result = creator.run("member", "role", announcer.key, "writer")
    is_warned = f"127.0.0.1:{new_relay.port}".encode() in result.stdout + result.stderr
for device in [creator, member, member, member]:
    device.run("sync")
member.write_file("notes.txt", b"observation")
member.run("sync")
creator.run("sync")
remotes = [remote["name"] for remote in member.get_json("remote", "list")["remotes"]]
report_result(
    is_warned or creator.read_file("notes.txt") is not None,
    "the member's file reaches the creator",
    f"the creator has {sorted(creator.get_tree())}; the member has the verdict {member.get_verdict()} and the "
    f"remotes {remotes}; the old relay's port is {old_relay.port}",
)
