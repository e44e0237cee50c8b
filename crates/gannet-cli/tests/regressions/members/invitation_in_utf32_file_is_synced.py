# Bug: storage10-1
"""OR-9: an open invitation in a UTF-32 text file with a byte order mark is committed, and a reader joins with it as an admin.

--control encodes the same text as UTF-16.
"""

from membership import *

ENCODING = "utf-16" if IS_CONTROL else "utf-32"

root = set_up()
relay = Relay(root)
_, _, alice, bob = create_repository(root, relay, {"bob": "reader"})
alice.run("init", alice.root / "seals", "--relay", relay.url)
link = get_link(alice.get_json("invite", "create", "seals", "--role", "admin"))
alice.write("links.txt", f"{link}\r\n".encode(ENCODING))
alice.write("survey.txt", b"no secret")
sync_devices(alice, bob)
require(bob.read("survey.txt") is not None, "survey.txt did not arrive")
received, role = bob.read("links.txt"), None
if received is not None:
    bob.join_invitation(received.decode(ENCODING).strip(), "seals")
    role = bob.get_role(bob)
report_result("Bob does not receive links.txt", f"received: {received is not None}, his role in seals: {role}", received is None)
