# Bug: access-2
# Variants: --round-trip --other-repository
"""MB-10: `member remove --all` removes a linked device after a promotion.

--round-trip lowers the role and raises it again. --other-repository has the tablet join `seals` by its own invitation,
with no role change. --control changes nothing.
"""

from membership import *

root = set_up()
relay = Relay(root)
url, recovery_home, alice, bob = create_repository(root, relay, {"bob": "writer"})
tablet, repository_name = Device(root, "tablet"), "birds"
link = get_link(bob.get_json("device", "link"))
sync_devices(bob)
tablet.join_invitation(link, "birds")
sync_devices(alice)
if IS_CONTROL:
    pass
elif "--other-repository" in sys.argv:
    repository_name = "seals"
    alice.run("init", alice.root / "seals", "--relay", relay.url)
    link = get_link(alice.get_json("invite", "create", "seals", "--name", "Robert"))
    sync_devices(alice)
    tablet.join_invitation(link, "seals")
    sync_devices(alice)
else:
    for role in ["reader", "writer"] if "--round-trip" in sys.argv else ["admin"]:
        alice.run("member", "role", tablet.key, role)
        alice.run("member", "role", bob.key, role)
require(alice.get_role(tablet, repository_name) is not None, "the tablet is no member")
alice.run("member", "remove", bob.key, "--all")
role = alice.get_role(tablet, repository_name)
report_result("the tablet is removed", f"role: {role}", role is None)
