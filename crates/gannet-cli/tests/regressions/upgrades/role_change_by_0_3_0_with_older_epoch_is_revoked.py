# Bug: access2-10
# Requires: GANNET_0_3_0
"""MB-12: Ann, on 0.3.0, raises Bob's role after she has received Alice's removal of Carol, and before that of Bob. The removal wins.

Her grant seals an epoch that Alice started, but none that follows Bob's removal. --control: Ann changes no role.
"""

import pathlib

from membership import *

driver, new_binary, old_binary = sys.modules["driver"], driver.BINARY, pathlib.Path(os.environ["GANNET_0_3_0"])
root = set_up()
relay = Relay(root)
driver.BINARY = old_binary
_, _, alice, ann, bob, _ = create_repository(root, relay, {"ann": "admin", "bob": "reader", "carol": "reader"})
driver.BINARY = new_binary
alice.run("member", "remove", "carol")
sync_devices(alice)
alice.run("member", "remove", "bob")
driver.BINARY = old_binary
sync_devices(ann)
if not IS_CONTROL:
    ann.run("member", "add", bob.key, "--name", "bob", "--role", "writer")
    require(ann.get_role(bob) == "writer", "Ann has not raised Bob's role")
sync_devices(ann)
driver.BINARY = new_binary
sync_devices(alice)
actual = alice.get_role(bob)
report_result("Bob's role: None", actual, actual is None)
