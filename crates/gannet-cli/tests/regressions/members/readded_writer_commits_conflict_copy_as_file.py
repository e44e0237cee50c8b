# Bug: access3-11
"""MB-12, WD-14: a writer that is added again commits an untouched conflict copy of a colleague's version as a new file.

Carol's device had stored that version without purged content, and her removal excludes that copy. --control: nobody purges.
"""

from membership import *

root = set_up()
relay, base = Relay(root), generate_bytes(1, 100_000)
url, recovery_home, alice, bob, carol = create_repository(root, relay, {"bob": "writer", "carol": "writer"})
alice.write("people.bin", base)
sync_devices(alice, bob, carol)
bob.write("people.bin", base + b"bob")
carol.write("people.bin", base + b"carol")
sync_devices(bob, carol)
if not IS_CONTROL:
    alice.run("purge", "people.bin", "--recovery-home", recovery_home)
alice.run("sync", "--no-content", expected=(0, 3))
sync_devices(carol)
alice.run("member", "remove", "carol")
sync_devices(alice, bob)
alice.run("member", "add", carol.key)
sync_devices(*[alice, carol, bob] * 2)
paths = sorted({change["path"] for operation in alice.get_json("log")["operations"] for change in operation["changes"]})
report_result("the committed paths: ['people.bin']", paths, paths == ["people.bin"])
