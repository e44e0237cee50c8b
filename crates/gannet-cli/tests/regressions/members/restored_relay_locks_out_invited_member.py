# Bug: core-13
"""A member joins by invitation and pushes work. The invitation expires, and the relay is restored to before the join.

The relay then refuses the member, so the work that it had acknowledged is never pushed again.
--control uses an invitation that has not expired.
"""

from damage_driver import *

root = set_up()
relay = Relay(root)
_, (alice,) = create_team(root, relay.url, ["alice"])
link = alice.get_json("invite", "create", "--expires", "30d" if IS_CONTROL else "1m")["invitation"]
alice.run("sync")
relay.stop()
restore_directory(relay.data, root / "backup")
relay.start()
bob = Device(root, "bob")
bob.run("join", link, "--into", bob.root)
bob.write("notes.txt", b"work of bob")
bob.run("sync")
require(get_verdict(bob)[0] == "safe", "the relay did not acknowledge the work of bob")
time.sleep(0 if IS_CONTROL else 62)

relay.stop()
restore_directory(root / "backup", relay.data)
relay.start()
exit_codes = [device.run("sync", expected=None).returncode for device in (bob, alice, bob, alice)]
report_result(
    "bob pushes his work again, and alice gets it",
    f"exit codes of bob, alice, bob, alice: {exit_codes}; status of bob {get_verdict(bob)}",
    alice.has_content(b"work of bob"),
)
