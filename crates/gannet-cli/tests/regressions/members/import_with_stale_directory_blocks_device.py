# Bug: access3-10
"""OR-1, OR-5: an unrelated import blocks a person's device for good, if its admin has a revocation and not yet the directory's change.

Ann imports `none` for Bob in `seals`. Alice syncs `seals` alone, and imports Carol. No later import gives Bob a repository.
--control: Alice syncs all repositories.
"""

from membership import *

root = set_up()
relay = Relay(root)
alice, bob = create_organization(root, relay), Device(root, "bob")
links = alice.import_rows(["Bob,,,,birds;seals,writer"])
sync_devices(alice)
bob.join_invitation(links["Bob"], "birds")
ann = add_organization_admin(root, relay, alice, "ann")
ann.import_rows(["Bob,,,,seals,none"])
sync_devices(ann)
alice.run(*(("sync", "--all") if IS_CONTROL else ("--repository", "seals", "sync")))
alice.import_rows(["Carol,,,,birds,reader"], expected=None)
sync_devices(*[alice, ann] * 2)
alice.import_rows(["Bob,,,,seals;whales,writer"], expected=None)
actual = [alice.get_role(bob, name) for name in ("birds", "seals", "whales")]
report_result("Bob is a writer in birds, seals and whales", actual, actual == ["writer"] * 3)
