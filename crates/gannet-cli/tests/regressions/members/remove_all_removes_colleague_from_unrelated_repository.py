# Bug: access2-6
"""MB-10: `member remove --all` leaves a colleague in a repository to which an admin added her.

Alice adds Carol to `seals` by name. Bob, a writer of `birds`, adds Carol there, and she syncs a file. Alice removes Bob.
--control: Alice adds Carol to `birds`.
"""

from membership import *

root = set_up()
relay = Relay(root)
url, _, alice, bob = create_repository(root, relay, {"bob": "writer"})
carol = Device(root, "carol")
seals_url = alice.get_json("init", alice.root / "seals", "--name", "seals", "--relay", relay.url)["url"]
alice.run("--repository", "seals", "member", "add", carol.key, "--name", "carol")
(alice if IS_CONTROL else bob).run("member", "add", carol.key, "--name", "carol")
sync_devices(bob, alice)
carol.run("clone", seals_url, carol.root / "seals")
carol.run("clone", url, carol.directory)
carol.write("notes.txt", b"carol's notes")
sync_devices(carol, alice)
alice.run("member", "remove", "bob", "--all")
role = alice.get_role(carol, "seals")
report_result("Carol's role in seals: writer", role, role == "writer")
