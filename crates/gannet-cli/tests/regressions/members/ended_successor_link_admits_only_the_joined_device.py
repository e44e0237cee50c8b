# Bug: access7-4
# Variants: --remove --revoke --none
"""OR-4, OR-6: a late use of a successor link that has ended admits neither another device nor one that has lost its access.

As end_of_successor_link_excludes_its_concurrent_use.py, but Eve uses the new link. With a variant Bob does, and before Alice has
received that, she removes him (--remove), revokes the link (--revoke) or ends his role (--none). --control: nobody uses the new link.
"""

from membership import *

root = set_up()
alice, bob = create_organization(root, Relay(root)), Device(root, "bob")
user = bob if {"--remove", "--revoke", "--none"} & set(sys.argv) else Device(root, "eve")
alice.import_rows([",,,crew,birds;otters;seals,reader"])
repositories = sorted((item["repository_id"], item["name"]) for item in alice.get_json("repositories")["repositories"])
added, ended, kept = (name for _, name in repositories if name in ("birds", "otters", "seals"))
link = alice.import_rows([f"Bob,,,,{ended};{kept},writer"])["Bob"]
sync_devices(alice)
bob.join_invitation(link, kept)
sync_devices(bob)
link = alice.import_rows([f"Bob,,,,{ended},none", f"Bob,,,,{added},writer"])["Bob"]
alice.run("--repository", added, "sync")
if not IS_CONTROL:
    user.join_invitation(link, added, expected=(0, 3))
    sync_devices(user)
if "--revoke" in sys.argv:
    alice.run("--repository", added, "invite", "revoke", "Bob")
alice.run("--repository", kept, "sync")
if "--remove" in sys.argv:
    alice.run("organization", "remove", "Bob")
if "--none" in sys.argv:
    alice.import_rows([f"Bob,,,,{added},none"])
sync_devices(*[alice] * 3)
role = alice.get_role(user, added)
report_result("the role of the link's user in the added repository: None", role, role is None)
