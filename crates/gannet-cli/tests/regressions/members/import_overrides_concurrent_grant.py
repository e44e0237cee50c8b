# Bug: access-3
# Variants: --group-role --readded
"""OR-1, OR-5: Alice's sync ends Ann's concurrent grant, also if it arrives after the directory's change.

By default Alice takes Bob out of a group to which Ann gives a repository. --group-role: Alice ends the group's role, and Ann adds Bob to it.
--readded: Ann, who knows all that, puts Bob back, and Alice gets that repository before the directory. He must stay.
--control: Alice imports nothing.
"""

from membership import *

root = set_up()
relay = Relay(root)
alice, bob, is_group_role = create_organization(root, relay), Device(root, "bob"), "--group-role" in sys.argv
rows = [",,,crew,seals,writer", f"Bob,,{bob.key},,birds,writer"] if is_group_role else [",,,crew,birds,writer", f"Bob,,{bob.key},crew,,"]
alice.import_rows([*rows, "Carol,,,,seals,writer"])
ann = add_organization_admin(root, relay, alice, "ann")
if not IS_CONTROL:
    alice.import_rows([",,,crew,seals,none" if is_group_role else "Bob,,,crew,,none"])
if "--readded" in sys.argv:
    sync_devices(alice, ann)
ann.import_rows(["Bob,,,crew,," if is_group_role else ",,,crew,seals,reader"])
for admin in (ann, alice):
    admin.run("--repository", "organization:galloway", "sync")
if "--readded" in sys.argv:
    ann.import_rows(["Bob,,,crew,,"])
sync_devices(ann)
alice.run("--repository", "seals", "sync")
sync_devices(ann)
expected = IS_CONTROL or "--readded" in sys.argv
actual = [admin.get_role(bob, "seals") is not None for admin in (alice, ann)]
report_result(f"Bob is a member of seals on both devices: {expected}", actual, actual == [expected] * 2)
