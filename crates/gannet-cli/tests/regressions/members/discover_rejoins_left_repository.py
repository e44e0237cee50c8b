# Bug: access-36
"""MB-6: after a failed `discover`, a `clone` and a `leave`, the next `discover` joins the repository that the device left.

--control: no `discover` fails.
"""

from membership import *

root = set_up()
relay = Relay(root)
_, _, alice = create_repository(root, relay, {})
bob, link = Device(root, "bob"), get_link(alice.get_json("invite", "create", "--name", "Bob"))
sync_devices(alice)
bob.join_invitation(link, "birds")
url = alice.get_json("init", alice.root / "seals", "--relay", relay.url)["url"]
alice.run("--repository", "seals", "member", "add", bob.key)
sync_devices(alice)
if not IS_CONTROL:
    require(bob.try_run("discover", "--into", "/proc/self").returncode != 0, "discover created a directory in /proc")
bob.run("clone", url, bob.root / "seals")
bob.run("--repository", "seals", "leave")
bob.run("discover")
names = [repository["name"] for repository in bob.get_json("repositories")["repositories"]]
report_result("['birds']", names, names == ["birds"])
