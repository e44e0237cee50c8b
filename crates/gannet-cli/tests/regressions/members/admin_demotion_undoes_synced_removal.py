# Bug: access-5
"""MB-11: demoting an admin excludes a removal that the relay already enforced. The removed device is a member again,
gets the new keys, and no sync or status reports it.

--control: the demoting admin syncs first.
"""

from membership import *

root = set_up()
relay = Relay(root)
url, recovery_home, alice, ann, laptop = create_repository(root, relay, {"ann": "admin", "laptop": "writer"})
ann.run("member", "remove", "laptop", "--all")
sync_devices(ann)
require(laptop.sync_all().returncode == 1, "the relay still serves the removed device")
if IS_CONTROL:
    sync_devices(alice)
alice.run("member", "role", "ann", "writer")
results = [alice.sync_all(), ann.sync_all(), alice.try_run("status"), ann.try_run("status")]
is_reported = any(laptop.key[:12].encode() in result.stdout + result.stderr for result in results)
alice.write("later.txt", b"written after the removal")
sync_devices(alice, laptop)
report_result(
    "the removed device does not read later.txt, or a sync or status names it",
    f"role: {alice.get_role(laptop)}, later.txt: {laptop.read('later.txt')}, reported: {is_reported}",
    laptop.read("later.txt") is None or is_reported,
)
