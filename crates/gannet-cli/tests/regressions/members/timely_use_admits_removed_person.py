# Bug: access4-2
# Variants: --member-remove --other-admin
# Requires: cc
"""OR-6, MB-10, MB-11: a witness's confirmation of a timely use does not admit a person who was removed since.

Bob joins `birds` through Carol, a peer that stays offline. The invitation expires, and Alice's sync revokes it. Alice removes Bob
with `organization remove`. Then Carol syncs, and Alice commits a file. A preloaded library advances all clocks by 31 days.
--member-remove: there is no organization. Bob is also a member of `seals`, and Alice runs `member remove bob --all`.
--other-admin: Ann, who lacks the removal, admits Bob before Alice receives the confirmation.
--control: Carol syncs before the removal.
"""

from membership import *

root = set_up()
relay, clock_library, bob = Relay(root), driver.build_clock_library(root), Device(root, "bob")
if "--member-remove" in sys.argv:
    _, _, alice, carol = create_repository(root, relay, {"carol": "writer"})
    alice.run("init", alice.root / "seals", "--relay", relay.url)
    alice.run("--repository", "seals", "member", "add", bob.key, "--name", "bob")
    link, removal = get_link(alice.get_json("invite", "create", "birds", "--name", "bob")), ("member", "remove", "bob", "--all")
else:
    alice, carol = create_organization(root, relay), Device(root, "carol")
    links = alice.import_rows(["bob,,,,birds,writer", "carol,,,,birds,writer"])
    link, removal = links["bob"], ("organization", "remove", "bob")
    sync_devices(alice)
    carol.join_invitation(links["carol"], "birds")
    ann = add_organization_admin(root, relay, alice, "ann") if "--other-admin" in sys.argv else None
sync_devices(alice, carol)
server, peer_url = carol.serve()
bob.join_invitation(link, "birds", "--remote", peer_url)
driver.kill(server)
# A complete sync makes Carol record the time of the use.
server, peer_url = bob.serve()
carol.run("sync", peer_url)
driver.kill(server)
sync_devices(alice)
require((carol.get_role(bob, "birds"), alice.get_role(bob, "birds")) == ("writer", None), "the use is not on Carol's device alone")
relay.stop()
os.environ.update(LD_PRELOAD=str(clock_library), CLOCK_OFFSET_DAYS="31")
relay.start()
# Only the author of the revocation, or a higher rank, can widen it.
sync_devices(*([ann, ann] if "--other-admin" in sys.argv else []), alice, alice, *([carol, alice] * 3 if IS_CONTROL else []))
alice.run(*removal)
if "--other-admin" in sys.argv:
    sync_devices(alice)
    for device in [carol, ann] * 3:
        device.run("--repository", "birds", "sync")
    require(IS_CONTROL or ann.get_role(bob, "birds") == "writer", "Ann did not admit Bob")
sync_devices(*[alice, carol] * 3)
alice.run("--repository", "birds", "apply", stdin=b'{"path": "later.txt", "text": "written after the removal"}')
sync_devices(alice)
bob.try_run("--repository", "birds", "sync", relay.url)
actual = (alice.get_role(bob, "birds"), bob.read("later.txt"))
report_result("Bob's role and his copy of a later file: (None, None)", actual, actual == (None, None))
