# Bug: access9-1
# Variants: --new-link --invite-create --member-add --repeat --own-grant
"""MB-3: the user of a revoked link stays a member through a concurrent import, if it joined before that admin had the revocation.

Ann imports another role for Bob's open invitation and syncs. Bob joins and syncs a file. Alice, who lacks both, revokes the link.
Each variant then gives his device access on purpose, which must last. With --own-grant it was a member under another name before.
--control: Alice does not revoke the link.
"""

from membership import *

root = set_up()
relay = Relay(root)
alice, bob = create_organization(root, relay), Device(root, "bob")
alice.import_rows([",,,crew,birds;seals,reader"])
ann = add_organization_admin(root, relay, alice, "ann")
link = alice.import_rows(["Bob,,,,birds,reader"])["Bob"]
sync_devices(alice, ann)
ann.import_rows(["Bob,,,,birds,writer"])
sync_devices(ann)
bob.join_invitation(link, "birds")
bob.write("survey.txt", b"work of Bob")
sync_devices(bob)
if "--own-grant" in sys.argv:
    alice.run("--repository", "birds", "member", "add", bob.key, "--role", "writer", "--name", "Carol")
is_admitted = IS_CONTROL or len(sys.argv) > 1
if not IS_CONTROL:
    alice.run("invite", "revoke", link)
    sync_devices(*[alice, ann] * 2)
    if "--new-link" in sys.argv or "--invite-create" in sys.argv:
        if "--new-link" in sys.argv:
            link = alice.import_rows(["Bob,,,,birds,writer"]).get("Bob", link)
        else:
            link = get_link(alice.get_json("invite", "create", "birds", "--name", "Bob"))
        sync_devices(alice)
        bob.join_invitation(link, "birds", expected=None)
    elif "--member-add" in sys.argv:
        alice.run("--repository", "birds", "member", "add", bob.key, "--role", "writer", "--name", "Bob")
    elif "--repeat" in sys.argv:
        invitations = alice.get_json("invite", "list")["invitations"]
        require(any(item["name"] == "Bob" for item in invitations), "the invitation is not listed")
        alice.run("invite", "revoke", link)
        alice.run("organization", "restore", "Bob", "--device", "1")
for admin in (ann, alice):
    sync_devices(*[alice, ann] * 2)
    admin.import_rows([f"{admin.root.name}-colleague,,,,seals,reader"])
sync_devices(*[alice, ann] * 2)
actual = (alice.get_role(bob, "birds"), alice.try_run("--repository", "birds", "cat", "survey.txt").stdout)
expected = ("writer" if is_admitted else None, b"work of Bob")
report_result(f"the role of Bob and his file: {expected}", actual, actual == expected)
