# Bug: access-6
# Variants: --daemon --late-link --readd --two-lowerings --work --junior-admin
"""MB-11: a removal wins over a concurrent role change, and only over that.

By default, Ann promotes Bob and his tablet while Alice removes both. --daemon leaves the revocation to Alice's daemon.
--late-link lowers a tablet that Alice has never seen. --readd adds Bob again after the removal. --work has Bob write
under the concurrent grant. --two-lowerings lowers Bob twice concurrently, which removes nobody.
--junior-admin has the removal written by an admin that the concurrent grant outranks. --control omits Ann's change.
"""

import time

from membership import *

root = set_up()
relay = Relay(root)
url, recovery_home, alice, ann, bob = create_repository(root, relay, {"ann": "admin", "bob": "writer"})
tablet, has_late_link = Device(root, "tablet"), "--late-link" in sys.argv
link = get_link(bob.get_json("device", "link"))
sync_devices(bob)
tablet.join_invitation(link, "birds")
sync_devices(ann, *([] if has_late_link else [alice]))
if not IS_CONTROL:
    ann.run("member", "role", "bob", "reader" if has_late_link or "--two-lowerings" in sys.argv else "admin")
if "--two-lowerings" in sys.argv:
    alice.run("member", "role", "bob", "reader")
elif "--junior-admin" in sys.argv:
    for index in range(10):
        alice.write("notes.txt", b"%d" % index)
        alice.run("commit")
    dave = Device(root, "dave")
    alice.run("member", "add", dave.key, "--role", "admin")
    sync_devices(alice)
    dave.run("clone", url, dave.directory)
    dave.run("member", "remove", "bob", "--all")
    sync_devices(dave, alice)
else:
    alice.run("member", "remove", "bob", "--all")
alice.write("later.txt", b"written after the change")
if "--daemon" in sys.argv:
    sync_devices(alice, ann)
    alice.spawn("--home", alice.home, "daemon", "--no-discovery")
    deadline = time.monotonic() + 60
    while ann.get_role(bob) is not None and time.monotonic() < deadline:
        time.sleep(0.2)
        sync_devices(ann)
if "--work" in sys.argv:
    sync_devices(ann, bob)
    bob.write("forged.txt", b"written under the concurrent grant")
    sync_devices(bob)
sync_devices(alice, ann, alice)
if "--readd" in sys.argv:
    ann.run("member", "add", bob.key, "--role", "writer")
sync_devices(ann, alice, ann, bob, tablet)
expected_roles = ["reader"] * 2 if "--two-lowerings" in sys.argv else ["writer" if "--readd" in sys.argv else None, None]
expected = (expected_roles, [role is not None for role in expected_roles], None)
devices = (bob, tablet)
actual = (
    [alice.get_role(device) for device in devices],
    [device.read("later.txt") is not None for device in devices],
    alice.read("forged.txt"),
)
report_result(f"roles, access to later.txt and forged.txt: {expected}", actual, actual == expected)
