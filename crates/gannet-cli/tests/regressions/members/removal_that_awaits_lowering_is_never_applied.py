# Bug: access4-3
# Variants: --removed-admin
"""OR-6, MB-11: `organization remove` takes effect although another admin's lower role for that person has not arrived.

Ann lowers Bob by an import, and syncs only the directory. Alice syncs, and removes Bob by name. Then both sync everything.
--removed-admin: Ann never syncs again; Alice removes her, and repeats the removal of Bob. --control: Ann syncs everything at once.
"""

from membership import *

root = set_up()
relay = Relay(root)
alice, bob = create_organization(root, relay), Device(root, "bob")
link = alice.import_rows(["bob,,,,birds,writer"])["bob"]
ann = add_organization_admin(root, relay, alice, "ann")
bob.join_invitation(link, "birds")
sync_devices(alice, ann)
ann.import_rows(["bob,,,,birds,reader"])
ann.run(*(("sync", "--all") if IS_CONTROL else ("--repository", "organization:galloway", "sync")))
sync_devices(alice)
alice.try_run("organization", "remove", "bob")
if "--removed-admin" in sys.argv:
    alice.run("member", "remove", "ann", "--all")
    sync_devices(alice)
    alice.try_run("organization", "remove", "bob")
    sync_devices(alice)
else:
    sync_devices(*[alice, ann] * 3)
alice.run("--repository", "birds", "apply", stdin=b'{"path": "later.txt", "text": "written after the removal"}')
sync_devices(alice, bob)
actual = (alice.get_role(bob, "birds"), bob.read("later.txt"))
report_result("Bob's role and his copy of a later file: (None, None)", actual, actual == (None, None))
