# Bug: access-6
"""MB-11: one admin lowers a role offline while the creator removes that device. The lowering readmits it.

--control: no lowering.
"""

from membership import *

root = set_up()
relay = Relay(root)
url, recovery_home, alice, ann, bob = create_repository(root, relay, {"ann": "admin", "bob": "writer"})
if not IS_CONTROL:
    ann.run("member", "role", "bob", "reader")
sync_devices(alice)
alice.run("member", "remove", "bob", "--all")
sync_devices(alice)
require(bob.sync_all().returncode == 1, "the relay still serves the removed device")
alice.write("later.txt", b"written after the removal")
sync_devices(alice, ann, alice, alice, bob)
report_result(
    "the removed device does not read later.txt",
    f"role: {alice.get_role(bob)}, later.txt: {bob.read('later.txt')}, verdict: {alice.get_json('status')['verdict']}",
    bob.read("later.txt") is None,
)
