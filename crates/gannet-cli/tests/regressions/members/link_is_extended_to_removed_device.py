# Bug: access-17
"""MB-7: `sync --all` makes a removed linked device an admin of a new repository, before it pulls the removal from the relay.

--control: the device is removed from the repository with the lower id, which is the only one that is pulled first.
"""

from membership import *

root = set_up()
relay = Relay(root)
alice, bob, tablet = (Device(root, name) for name in ("alice", "bob", "tablet"))
urls = {}
for name in ("birds", "seals"):
    urls[name] = alice.get_json("init", alice.root / name, "--relay", relay.url)["url"]
    alice.run("--repository", name, "member", "add", bob.key, "--name", "bob")
    sync_devices(alice)
    bob.run("clone", urls[name], bob.root / name)
link = get_link(bob.get_json("device", "link"))
sync_devices(bob)
tablet.join_invitation(link, "birds")
sync_devices(bob, alice)
alice.run("--repository", (min if IS_CONTROL else max)(urls, key=urls.get), "member", "remove", tablet.key)
sync_devices(alice)
bob.run("init", bob.root / "private", "--relay", relay.url)
(bob.root / "private" / "later.txt").write_text("written after the removal")
sync_devices(bob)
tablet.try_run("discover")
role, has_file = bob.get_role(tablet, "private"), (tablet.root / "private" / "later.txt").exists()
report_result("the removed tablet gets no role in the new repository", f"role: {role}, has later.txt: {has_file}", role is None)
