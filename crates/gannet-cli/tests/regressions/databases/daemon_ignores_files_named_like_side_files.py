# Bug: clients-24
"""DA-3: the daemon drops the events of `NAME-journal` if `NAME` has a multiple of 512 bytes, although it is no database.

--control gives `NAME` another size.
"""

from network_driver import *

root = set_up()
relay = Relay(root)
_, (laptop, office) = create_team(root, relay.url, ["laptop", "office"])
laptop.write_file("field", b"a" * (1025 if IS_CONTROL else 1024))
Daemon(laptop), Daemon(office)
require(wait_until(lambda: office.read_file("field"), 30), "the first file did not arrive")
time.sleep(3)
laptop.write_file("field-journal", b"Day 1\n")
is_delivered = bool(wait_until(lambda: office.read_file("field-journal"), 30))
report_result("a commit within 5 s", f"delivered within 30 s: {is_delivered}, verdict {laptop.get_verdict()}", is_delivered)
