# Bug: input6-1
"""The unbound Grant in `relay_grant.bundle` names the key of a mirror. After its author's removal, the mirror gets nothing new."""

import time

from recorded_team import *

root = set_up()
source, alice, bob = Relay(root, "source"), RecordedDevice(root, "alice"), RecordedDevice(root, "bob")
(root / "relay.identity").write_text(RELAY_IDENTITY)
mirror = Relay(root, "relay", "--mirror", source.url)
for device, relay in ((alice, source), (bob, mirror)):
    device.apply_bundle("base")
    device.run("remote", "add", relay.url)
if not IS_CONTROL:
    alice.apply_bundle("relay_grant")
alice.run("member", "remove", "mock-reader", "--cutoff", "none")
# The second file is written once the source has the grant, and the mirror is connected.
for content in (b"first", b"second"):
    alice.write("notes.txt", content)
    alice.run("sync")
    deadline = time.monotonic() + 90
    while not bob.has_content(content) and time.monotonic() < deadline:
        sync_devices(bob)
        time.sleep(0.2)
    if not bob.has_content(content):
        break
report_result("bob gets both versions from the mirror", f"bob has {bob.get_tree()}", bob.has_content(b"second"))
