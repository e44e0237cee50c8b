# Bug: access-9
"""PU-1: removals of both writers who edited a file cancel an approved `purge --keep-current`, and the content is readable again.

The removing admin has received neither edit. --control: that admin syncs before the removals.
"""

from membership import *

root = set_up()
_, recovery_home, alice, ann, bob, carol = create_repository(root, Relay(root), {"ann": "admin", "bob": "writer", "carol": "writer"})
alice.write("people.bin", generate_bytes(1))
sync_devices(alice, bob, ann)
first_operation = get_head(alice, "people.bin")
bob.write("people.bin", generate_bytes(2))
sync_devices(bob, carol)
carol.write("people.bin", generate_bytes(3))
sync_devices(carol, alice)
alice.run("purge", "people.bin", "--keep-current", "--recovery-home", recovery_home)
sync_devices(alice, *([ann] if IS_CONTROL else []))
for name in ("bob", "carol"):
    ann.run("member", "remove", name)
sync_devices(*[ann, alice] * 3)
readers = [
    device.root.name for device in (alice, ann) if device.try_run("cat", "people.bin", "--at", first_operation).stdout == generate_bytes(1)
]
report_result("no device reads the purged version", f"readable on {readers}, files: {list(alice.get_tree())}", not readers)
