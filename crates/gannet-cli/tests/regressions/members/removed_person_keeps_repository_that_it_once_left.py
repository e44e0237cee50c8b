# Bug: access3-1
# Variants: --member-remove
"""MB-11, OR-6: a grant that is concurrent with a removal by name never ends if the person was in that repository before.

Bob left `seals` by an import with `none`. Ann imports him into it again, concurrently with Alice's `organization remove Bob`.
--member-remove removes with `member remove --all`. --control: Bob was never in `seals`.
"""

from membership import *

root = set_up()
relay = Relay(root)
alice, bob, carol = create_organization(root, relay), Device(root, "bob"), Device(root, "carol")
links = alice.import_rows(["Bob,,,,birds,writer", "Carol,,,,seals,writer", *([] if IS_CONTROL else ["Bob,,,,seals,writer"])])
sync_devices(alice)
bob.join_invitation(links["Bob"], "seals")
carol.join_invitation(links["Carol"], "seals")
ann = add_organization_admin(root, relay, alice, "ann")
if not IS_CONTROL:
    alice.import_rows(["Bob,,,,seals,none"])
sync_devices(alice, ann, carol)
require(ann.get_role(bob, "seals") is None, "Bob is a member of seals before the concurrent import")

alice.run(*(("member", "remove", "Bob", "--all") if "--member-remove" in sys.argv else ("organization", "remove", "Bob")))
ann.import_rows(["Bob,,,,seals,writer"])
require(ann.get_role(bob, "seals") == "writer", "Ann's import did not grant seals")
results = [admin.sync_all() for admin in [alice, ann] * 3]
is_warned = any(b"warning" in result.stderr for result in results)
sync_devices(carol)
carol.write("later.txt", b"written after the removal")
sync_devices(carol, bob, bob)
actual = (alice.get_role(bob, "seals"), bob.read("later.txt"))
report_result(
    "Bob's role in seals, and his copy of later.txt: (None, None)",
    f"{actual}, warned: {is_warned}, Alice's verdict: {alice.get_json('--repository', 'seals', 'status')['verdict']}",
    actual == (None, None),
)
