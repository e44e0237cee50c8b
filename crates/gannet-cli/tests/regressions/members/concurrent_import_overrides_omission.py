# Bug: access-3
# Variants: --omission
"""OR-1, OR-5: Alice imports the role `none` for Bob in the group `crew`, while Ann gives that group a role in `seals`.
The directory gives him no role, but he stays a member of `seals` and reads later work until an admin runs `reconcile`.

--omission: Alice omits Bob from an import with `--replace` instead.
--control: Ann's import reaches Alice before her own.
"""

from membership import *

root = set_up()
relay = Relay(root)
alice, bob, carol = create_organization(root, relay), Device(root, "bob"), Device(root, "carol")
other_rows = [",,,crew,birds,writer", "Carol,,,,seals,writer"]
links = alice.import_rows([*other_rows, f"Bob,,{bob.key},crew,,"])
sync_devices(alice)
carol.join_invitation(links["Carol"], "seals")
ann = add_organization_admin(root, relay, alice, "ann")
ann.import_rows([",,,crew,seals,reader"])
if IS_CONTROL:
    sync_devices(ann, alice)
if "--omission" in sys.argv:
    alice.import_rows(other_rows, "--replace")
else:
    alice.import_rows(["Bob,,,crew,,none"])
require(alice.get_role(bob, "birds") is None, "Alice's import did not remove Bob")
sync_devices(*[alice, ann] * 2, carol)
carol.write("later.txt", b"written after the removal")
require(carol.sync_all().returncode == 0, "Carol did not push later.txt")
bob.try_run("clone", carol.get_json("remote", "list")["remotes"][0]["url"], bob.directory)
actual = (alice.get_role(bob, "seals"), bob.read("later.txt"))
report_result("Bob has no role, and does not read later.txt", actual, actual == (None, None))
