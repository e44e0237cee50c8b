# Bug: operator9-1
# Variants: --member-add --device-link --revoke
"""OR-5, OR-6: an unrelated import removes a member, and excludes her synced file, because her device once used Bob's link.

Carol's device uses Bob's link, and Alice removes Bob before she has received that, which excludes the use. Alice then invites Carol
by name. With --member-add she adds the key without a name, and with --device-link Carol's listed laptop links the device.
With --revoke Alice only revokes the link at first, and removes Bob after Carol's join. --control: Carol does not use Bob's link.
"""

from membership import *

root = set_up()
alice, carol = create_organization(root, Relay(root)), Device(root, "carol")
link = alice.import_rows([",,,crew,birds;seals,reader", "Bob,,,,birds,writer"])["Bob"]
sync_devices(alice)
if not IS_CONTROL:
    carol.join_invitation(link, "birds")
    sync_devices(carol)
if "--revoke" in sys.argv:
    alice.run("--repository", "birds", "invite", "revoke", "Bob")
else:
    alice.run("organization", "remove", "Bob")
sync_devices(alice, alice)
require(alice.get_role(carol, "birds") is None, "the use of Bob's link is not excluded")
if "--member-add" in sys.argv:
    alice.run("--repository", "birds", "member", "add", carol.key, "--role", "writer")
    sync_devices(alice)
    if IS_CONTROL:
        carol.directory = carol.root / "birds"
        carol.run("clone", alice.get_json("--repository", "birds", "remote", "list")["remotes"][0]["url"], carol.directory)
elif "--device-link" in sys.argv:
    laptop, link = Device(root, "laptop"), alice.import_rows(["Carol,,,,birds,writer"])["Carol"]
    sync_devices(alice)
    laptop.join_invitation(link, "birds")
    link = get_link(laptop.get_json("device", "link"))
    sync_devices(laptop)
    carol.join_invitation(link, "birds")
else:
    link = get_link(alice.get_json("invite", "create", "birds", "--name", "Carol"))
    sync_devices(alice)
    carol.join_invitation(link, "birds")
sync_devices(alice, carol, alice)
require(alice.get_role(carol, "birds") == "writer", "Carol is no writer before the import")
carol.write("survey.txt", b"work of Carol")
carol.run("sync")
if "--revoke" in sys.argv:
    alice.run("organization", "remove", "Bob")
else:
    alice.import_rows(["Dan,,,,seals,reader"])
sync_devices(alice, alice)
actual = (alice.get_role(carol, "birds"), alice.try_run("--repository", "birds", "cat", "survey.txt").stdout)
expected = ("writer", b"work of Carol")
report_result(f"the role of Carol and her file: {expected}", actual, actual == expected)
