# Bug: core-13
# Requires: GANNET_0_3_0 cc
"""A member joins by invitation through a relay of 0.3.0 and pushes work. The relay is upgraded and restored to before the join,
after the invitation has expired. It refuses the member, so the work that it had acknowledged is never pushed again.

All clocks are set two days ahead at the restore.
--control: the relay was upgraded before the join.
"""

from harness import *

driver = sys.modules["driver"]
relay_binary = BINARY if IS_CONTROL else pathlib.Path(os.environ["GANNET_0_3_0"])
root = set_up()
clock_library = build_clock_library(root)
driver.BINARY = relay_binary
relay = Relay(root)
driver.BINARY = BINARY
_, (alice,) = create_team(root, relay.url, ["alice"])
link = alice.get_json("invite", "create", "--expires", "1d")["invitation"]
alice.run("sync")
relay.stop()
restore_directory(relay.data, root / "backup")
driver.BINARY = relay_binary
relay.start()
driver.BINARY = BINARY
bob = Device(root, "bob")
bob.run("join", link, "--into", bob.root)
bob.write("notes.txt", b"work of bob")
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
