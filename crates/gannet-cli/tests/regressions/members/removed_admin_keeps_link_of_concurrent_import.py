# Bug: access9-3
"""OR-7, MB-11: a removed admin joins again with the link of another admin's concurrent import, also after `reconcile`.

Bea imports Carol, and Ann receives that link's secret. Alice, who has not received the import, removes Ann. Both remaining admins sync
and reconcile, as docs/organizations.md says. --control: Alice receives the import before the removal.
"""

from membership import *

root = set_up()
relay = Relay(root)
alice, stranger = create_organization(root, relay), Device(root, "stranger")
alice.import_rows([",,,crew,birds,reader"])
bea, ann = (add_organization_admin(root, relay, alice, name) for name in ("bea", "ann"))
sync_devices(alice, bea, ann)
carol_row = "Carol,,,,birds,writer"
bea.import_rows([carol_row])
sync_devices(bea, ann, *[alice] * IS_CONTROL)
link = ann.import_rows([carol_row])["Carol"]
alice.run("member", "remove", ann.key, "--all")
for admin in (alice, bea):
    sync_devices(*[alice, bea] * 2)
    admin.run("organization", "reconcile")
alice.run("--repository", "birds", "apply", stdin=b'{"path": "new.txt", "text": "written after the removal"}')
sync_devices(*[alice, bea] * 2)
require(alice.get_role(ann, "birds") is None, "Ann is still a member")
stranger.join_invitation(link, "birds", expected=None)
sync_devices(stranger, alice, bea, alice, stranger)
carol, link = Device(root, "carol"), bea.import_rows([carol_row]).get("Carol", link)
sync_devices(bea, alice)
alice.run("organization", "reconcile")
sync_devices(alice, bea)
carol.join_invitation(link, "birds", expected=None)
sync_devices(carol, alice)
actual = (alice.get_role(stranger, "birds"), stranger.read("new.txt"), alice.get_role(carol, "birds"))
expected = (None, None, "writer")
report_result(
    f"the role of Ann's new device, its copy of a new file, and Carol's role by a new link: {expected}", actual, actual == expected
)
