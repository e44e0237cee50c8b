# Bug: access-31
"""MB-14: a member drops its only relay when a cutoff excludes the announcement, although no other relay holds that removal.

--control: the admin syncs before the role change.
"""

from membership import *

root = set_up()
old_relay, new_relay = Relay(root, "old-relay"), Relay(root, "new-relay")
url, recovery_home, alice, ann, bob = create_repository(root, old_relay, {"ann": "admin", "bob": "writer"})
ann.run("remote", "announce", new_relay.url)
sync_devices(ann, bob, bob)
alice.run("remote", "add", new_relay.url)
for device in (alice, ann, bob):
    device.run("remote", "remove", f"127.0.0.1:{old_relay.port}")
old_relay.stop()
if IS_CONTROL:
    sync_devices(alice)
alice.run("member", "role", "ann", "writer")
sync_devices(alice, bob)
bob.write("later.txt", b"written after the role change")
sync_devices(bob, alice)
report_result(
    "Bob keeps his only relay, and later.txt reaches Alice",
    f"remote count: {len(bob.get_json('remote', 'list')['remotes'])}, later.txt: {alice.read('later.txt')}",
    alice.read("later.txt") is not None,
)
