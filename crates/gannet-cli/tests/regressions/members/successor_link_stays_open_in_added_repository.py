# Bug: access5-3
# Variants: --only-sync
"""MB-3, OR-4: after a late use of a replaced link is admitted, its successor admits no second device.

Bob joins. Alice, who has not synced, ends the first repository of his link and adds another, which is the first of the new link.
She syncs, reconciles and syncs. Another device then uses the new link. --control: Alice syncs before the import.
--only-sync: the other device uses the link before the `reconcile`.
"""

from membership import *

root = set_up()
alice, bob, other = create_organization(root, Relay(root)), Device(root, "bob"), Device(root, "other")
alice.import_rows(["Carol,,,,birds;otters;seals,writer"])
repositories = sorted((item["repository_id"], item["name"]) for item in alice.get_json("repositories")["repositories"])
added, ended, kept = (name for _, name in repositories if name in ("birds", "otters", "seals"))
link = alice.import_rows([f"Bob,,,,{ended};{kept},writer"])["Bob"]
sync_devices(alice)
bob.join_invitation(link, kept)
sync_devices(bob, *([alice] if IS_CONTROL else []))
link = alice.import_rows([f"Bob,,,,{ended},none", f"Bob,,,,{added},writer"]).get("Bob", link)
sync_devices(alice, alice)
if "--only-sync" in sys.argv:
    other.try_run("join", link, "--bare")
    sync_devices(alice)
alice.run("organization", "reconcile")
sync_devices(alice, alice)
other.try_run("join", link, "--bare")
sync_devices(alice)
actual = (alice.get_role(bob, added), alice.get_role(other, added))
report_result("the roles of Bob and of the other device in the added repository: ('writer', None)", actual, actual == ("writer", None))
