# Bug: access5-5
# Variants: --only-sync --same-device
# Requires: cc
"""MB-3, OR-4: after a timely use of an expired link is admitted, the link that replaced it admits no second device.

Bob joins through Carol, a peer that stays offline. The invitation expires, and Alice's import replaces it. Carol syncs, Alice admits
Bob and reconciles, and another device uses the new link. A preloaded library advances all clocks by 31 days.
--control: Carol syncs before the import.
--only-sync omits the `reconcile`. --same-device: Bob also uses the new link, before his first use arrives, and keeps his work.
"""

from membership import *

root = set_up()
relay, clock_library = Relay(root), driver.build_clock_library(root)
alice, bob, carol, other = create_organization(root, relay), *(Device(root, name) for name in ("bob", "carol", "other"))
rows = ["bob,,,,birds,writer", "carol,,,,birds,writer"]
links = alice.import_rows(rows)
sync_devices(alice)
carol.join_invitation(links["carol"], "birds")
sync_devices(alice, carol)
server, peer_url = carol.serve()
bob.join_invitation(links["bob"], "birds", "--remote", peer_url)
driver.kill(server)
# A complete sync makes Carol record the time of the use.
server, peer_url = bob.serve()
carol.run("sync", peer_url)
driver.kill(server)
relay.stop()
os.environ.update(LD_PRELOAD=str(clock_library), CLOCK_OFFSET_DAYS="31")
relay.start()
sync_devices(alice, alice, *([carol, alice] * 3 if IS_CONTROL else []))
link = alice.import_rows(rows).get("bob", links["bob"])
if "--same-device" in sys.argv:
    sync_devices(alice)
    bob.try_run("join", link, "--into", bob.root)
    bob.write("survey.txt", b"work of Bob")
sync_devices(*[alice, carol] * 3)
if "--only-sync" not in sys.argv:
    alice.run("organization", "reconcile")
sync_devices(alice, alice)
other.try_run("join", link, "--bare")
sync_devices(alice)
actual = (alice.get_role(bob, "birds"), alice.get_role(other, "birds"))
if "--same-device" in sys.argv:
    sync_devices(bob, bob, alice, carol)
    require(carol.read("survey.txt") == b"work of Bob", "the work of Bob did not arrive")
report_result("the roles of Bob and of the other device: ('writer', None)", actual, actual == ("writer", None))
