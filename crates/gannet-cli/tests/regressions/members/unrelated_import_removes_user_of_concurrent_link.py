# Bug: access10-1
"""MB-3, OR-5: an unrelated import removes a member and excludes her synced work, long after an admin's removal.

Bea imports Carol concurrently with Alice's removal of the admin Ann, who never receives that import. Both admins sync. Carol joins and syncs
a file, which Bea receives. Alice then imports Dave and syncs, in the manual's order. --control: Alice syncs before that import.
"""

from membership import *

root = set_up()
relay = Relay(root)
alice, carol = create_organization(root, relay), Device(root, "carol")
alice.import_rows([",,,crew,birds,reader"])
bea, ann = (add_organization_admin(root, relay, alice, name) for name in ("bea", "ann"))
sync_devices(alice, bea, ann)
alice.run("member", "remove", ann.key, "--all")
sync_devices(alice)
link = bea.import_rows(["Carol,,,,birds,writer"])["Carol"]
sync_devices(*[bea, alice] * 2)
carol.join_invitation(link, "birds")
carol.write("survey.txt", b"work of Carol")
sync_devices(carol, bea, *[alice] * IS_CONTROL)
require(bea.run("--repository", "birds", "cat", "survey.txt").stdout == b"work of Carol", "Bea lacks survey.txt")
alice.import_rows(["Dave,,,,birds,reader"])
sync_devices(*[alice, bea] * 3)
alice.run("organization", "reconcile")
sync_devices(alice, bea)
actual = (bea.get_role(carol, "birds"), bea.try_run("--repository", "birds", "cat", "survey.txt").stdout)
expected = ("writer", b"work of Carol")
report_result(f"the role of Carol and her file: {expected}", actual, actual == expected)
