# Bug: access4-1
# Variants: --organization
"""MB-12: a removal wins over role changes that another admin wrote without knowing of it.

Alice removes Bob, a reader. Ann, offline, makes him a writer and then a reader again. After all syncs, Alice commits a file.
--organization: Ann changes the role with imports, and Alice runs `member remove` in the repository. --control omits Ann's second change.
"""

from membership import *

root = set_up()
relay = Relay(root)
if "--organization" in sys.argv:
    alice, bob = create_organization(root, relay), Device(root, "bob")
    link = alice.import_rows(["bob,,,,birds,reader"])["bob"]
    ann = add_organization_admin(root, relay, alice, "ann")
    bob.join_invitation(link, "birds")
    sync_devices(alice, ann)
else:
    _, _, alice, ann, bob = create_repository(root, relay, {"ann": "admin", "bob": "reader"})
alice.run("--repository", "birds", "member", "remove", "bob")
sync_devices(alice)
for index in range(3):
    ann.run("--repository", "birds", "apply", stdin=b'{"path": "notes.txt", "text": "%d"}' % index)
for role in ["writer"] if IS_CONTROL else ["writer", "reader"]:
    if "--organization" in sys.argv:
        ann.import_rows([f"bob,,,,birds,{role}"])
    else:
        ann.run("member", "role", "bob", role)
sync_devices(ann, alice, ann, alice)
alice.run("--repository", "birds", "apply", stdin=b'{"path": "later.txt", "text": "written after the removal"}')
sync_devices(alice, bob)
actual = (alice.get_role(bob, "birds"), bob.read("later.txt"))
report_result("Bob's role and his copy of a later file: (None, None)", actual, actual == (None, None))
