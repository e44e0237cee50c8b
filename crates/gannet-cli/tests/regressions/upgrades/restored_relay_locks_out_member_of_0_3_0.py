# Bug: core-13
# Requires: GANNET_0_3_0 cc
"""A member on 0.3.0 joins by invitation through a relay of 0.3.0, whose ticket names no key. Both are upgraded and sync once.
The relay is then restored to before the join, after the invitation has expired. The member must be able to push its work again.

All clocks are set two days ahead at the restore.
--control: both were upgraded before the join.
"""

from damage_driver import *

driver = sys.modules["driver"]
old_binary = BINARY if IS_CONTROL else pathlib.Path(os.environ["GANNET_0_3_0"])
root = set_up()
clock_library = build_clock_library(root)
driver.BINARY = old_binary
relay = Relay(root)
_, (alice,) = create_team(root, relay.url, ["alice"])
link = alice.get_json("invite", "create", "--expires", "1d")["invitation"]
alice.run("sync")
relay.stop()
restore_directory(relay.data, root / "backup")
relay.start()
bob = Device(root, "bob")
bob.run("join", link, "--into", bob.root)
bob.write("notes.txt", b"work of bob")
bob.run("sync")
relay.stop()
driver.BINARY = BINARY
relay.start()
bob.run("sync")
require(get_verdict(bob)[0] == "safe", "the relay did not acknowledge the work of bob")

relay.stop()
restore_directory(root / "backup", relay.data)
os.environ.update(LD_PRELOAD=str(clock_library), CLOCK_OFFSET_DAYS="2")
relay.start()
exit_codes = [device.run("sync", expected=None).returncode for device in (bob, alice, bob, alice)]
report_result(
    "bob pushes his work again, and alice gets it",
    f"exit codes of bob, alice, bob, alice: {exit_codes}; status of bob {get_verdict(bob)}",
    alice.has_content(b"work of bob"),
)
