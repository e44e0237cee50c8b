# Bug: access-23
"""MB-13: `--widen-cutoff` removes the device from each repository where it was never removed, and prints "Widened the cutoff".

--control: without --all.
"""

from membership import *

root = set_up()
relay = Relay(root)
alice, bob = Device(root, "alice"), Device(root, "bob")
for name in ("birds", "seals"):
    url = alice.get_json("init", alice.root / name, "--relay", relay.url)["url"]
    alice.run("--repository", name, "member", "add", bob.key, "--name", "bob")
    sync_devices(alice)
    bob.run("clone", url, bob.root / name)
(bob.root / "birds" / "notes.txt").write_text("offline work")
alice.run("--repository", "birds", "member", "remove", "bob")
sync_devices(alice, bob, alice)
arguments = ("--repository", "birds", "member", "remove") if IS_CONTROL else ("member", "remove", "--all")
output = alice.try_run(*arguments, "bob", "--widen-cutoff").stdout.decode().strip()
role = alice.get_role(bob, "seals")
report_result("Bob stays a writer of seals", f"role: {role}; output: {output!r}", role == "writer")
