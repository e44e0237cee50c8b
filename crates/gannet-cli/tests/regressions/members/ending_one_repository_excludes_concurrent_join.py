# Bug: access-37
"""OR-1, BR-2: an import ends the first repository of Bob's invitation before his join has arrived. He must keep the other, with his work.

--control: Alice syncs before the import.
"""

from membership import *

root = set_up()
alice, bob = create_organization(root, Relay(root)), Device(root, "bob")
link = alice.import_rows(["Bob,,,,birds;seals,writer"])["Bob"]
sync_devices(alice)
repositories = sorted((item["repository_id"], item["name"]) for item in alice.get_json("repositories")["repositories"])
first, other = (name for _, name in repositories if name in ("birds", "seals"))
bob.join_invitation(link, other)
bob.write("survey.txt", b"synced before the import")
sync_devices(bob, *([alice] if IS_CONTROL else []))
alice.import_rows([f"Bob,,,,{first},none"])
sync_devices(alice, alice)
alice.run("organization", "reconcile")
actual = (alice.get_role(bob, first), alice.get_role(bob, other), alice.try_run("--repository", other, "cat", "survey.txt").returncode)
report_result("Bob's roles and the exit status of `cat`: (None, 'writer', 0)", actual, actual == (None, "writer", 0))
