# Bug: access-9
# Variants: --require-erasure
"""PU-1: a removal excludes the edit that a `purge --keep-current` relied on. The purge is void, which every device
must report until another purge has erased the content.

--control: the second admin syncs before the removal.
--require-erasure does not accept a report: the first version must stay unreadable after the removal.
"""

from membership import *

root = set_up()
relay = Relay(root)
url, recovery_home, alice, ann, bob, carol = create_repository(root, relay, {"ann": "admin", "bob": "writer", "carol": "writer"})
carol.write("people.bin", generate_bytes(1))
sync_devices(carol, alice, bob, ann)
first_operation = get_head(alice, "people.bin")
bob.write("people.bin", generate_bytes(2))
sync_devices(bob, carol)
carol.write("people.bin", generate_bytes(3))
sync_devices(carol, alice)
alice.run("purge", "people.bin", "--keep-current", "--recovery-home", recovery_home)
sync_devices(alice)
if IS_CONTROL:
    sync_devices(ann)
ann.run("member", "remove", "bob")
devices = (ann, carol, alice)


def get_purge_state():
    """Returns whether a device reads the first version, and for each device whether it lists that version."""
    sync_devices(*devices * 2)
    is_readable = any(device.try_run("cat", "people.bin", "--at", first_operation).stdout == generate_bytes(1) for device in devices)
    blockers = [device.get_json("release", "list")["purge_blockers"] for device in devices]
    return is_readable, [any(item["operation"] == first_operation for item in items) for items in blockers]


after_removal = get_purge_state()
if "--require-erasure" in sys.argv:
    report_result("no device reads the first version", f"(readable, listed): {after_removal}", not after_removal[0])
alice.run("purge", "people.bin", "--keep-current", "--recovery-home", recovery_home)
after_second_purge = get_purge_state()
report_result(
    "each device lists the first version while it is readable, and a second purge ends both",
    f"(readable, listed) after the removal: {after_removal}, after the second purge: {after_second_purge}",
    (not after_removal[0] or all(after_removal[1])) and after_second_purge == (False, [False] * 3),
)
