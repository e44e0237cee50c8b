# Bug: access-2
"""MB-10, MB-11: after a role change, removing a person leaves the linked device a member, with no warning.

--control: no role change.
"""

from membership import *

root = set_up()
relay = Relay(root)
alice = create_organization(root, relay)
links = alice.import_rows(["Bob,,,,birds,writer", "Carol,,,,birds,writer"])
sync_devices(alice)
bob, tablet, carol = (Device(root, name) for name in ("bob", "tablet", "carol"))
bob.join_invitation(links["Bob"], "birds")
carol.join_invitation(links["Carol"], "birds")
device_link = get_link(bob.get_json("device", "link"))
sync_devices(bob)
tablet.join_invitation(device_link, "birds")
sync_devices(alice, bob, carol, tablet, alice)
if not IS_CONTROL:
    alice.import_rows(["Bob,,,,birds,reader"])
    sync_devices(alice, bob, carol, tablet, alice)
plan = alice.get_json("member", "remove", bob.key, "--all", "--dry-run")["repositories"][0]
is_planned = tablet.key in [member["key"] for member in plan["removed"]]
output = alice.run("organization", "remove", "Bob").stderr.decode()
sync_devices(alice, carol)
carol.write("later.txt", b"written after the removal")
sync_devices(carol, tablet)
report_result(
    "`member remove --all` and `organization remove` include the tablet, which does not read later.txt",
    f"in the plan of `member remove --all`: {is_planned}, tablet role: {alice.get_role(tablet, 'birds')}, "
    f"warning: {'warning' in output}, later.txt: {tablet.read('later.txt')}",
    is_planned and tablet.read("later.txt") is None,
)
