# Bug: access7-4
"""OR-4, MB-3: a sync that ends a successor link removes the device that has used it, and excludes the work that it synced.

Bob joins. Alice, who has not synced, ends the first repository of his link and adds another, which replaces the link. She syncs the added
repository. Bob uses the new link on the same device, and syncs a file. Alice syncs the kept repository, and then all.
--control: she syncs all repositories at once.
"""

from membership import *

root = set_up()
alice, bob = create_organization(root, Relay(root)), Device(root, "bob")
alice.import_rows([",,,crew,birds;otters;seals,reader"])
repositories = sorted((item["repository_id"], item["name"]) for item in alice.get_json("repositories")["repositories"])
added, ended, kept = (name for _, name in repositories if name in ("birds", "otters", "seals"))
link = alice.import_rows([f"Bob,,,,{ended};{kept},writer"])["Bob"]
sync_devices(alice)
bob.join_invitation(link, kept)
sync_devices(bob)
link = alice.import_rows([f"Bob,,,,{ended},none", f"Bob,,,,{added},writer"])["Bob"]
alice.run("--repository", added, "sync")
bob.join_invitation(link, added, expected=(0, 3))
bob.write("survey.txt", b"work of Bob")
bob.run("sync")
if not IS_CONTROL:
    alice.run("--repository", kept, "sync")
sync_devices(*[alice, bob] * 3)
actual = (alice.get_role(bob, added), alice.try_run("--repository", added, "cat", "survey.txt").stdout)
expected = ("writer", b"work of Bob")
report_result(f"the role of Bob and his file in the added repository: {expected}", actual, actual == expected)
