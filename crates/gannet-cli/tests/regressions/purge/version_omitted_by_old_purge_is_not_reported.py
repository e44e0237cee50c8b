# Bug: access-1
# Requires: GANNET_0_3_0
"""PU-1: a purge by 0.3.0 omits the version below an excluded edit. After the upgrade, that version must be
listed until another purge has erased it.

--control: the admin syncs before the removal, so that no edit is excluded.
"""

import functools

from membership import *

root = set_up()
relay = Relay(root)
run_current = Device.run
Device.run = functools.partialmethod(run_current, prefix=("sh", "-c", 'shift; exec "$GANNET_0_3_0" "$@"', "sh"))
url, recovery_home, alice, bob, carol = create_repository(root, relay, {"bob": "writer", "carol": "writer"})
alice.write("people.bin", generate_bytes(1))
sync_devices(alice, bob)
first_operation = get_head(alice, "people.bin")
bob.write("people.bin", generate_bytes(2))
sync_devices(bob, carol)
carol.write("people.bin", generate_bytes(3))
sync_devices(carol)
if IS_CONTROL:
    sync_devices(alice)
alice.run("member", "remove", "bob")
sync_devices(alice, carol)
alice.run("purge", "people.bin", "--recovery-home", recovery_home)
sync_devices(alice, carol, alice)
Device.run = run_current


def get_purge_state():
    """Returns whether Alice reads the first version, and the operations that she lists as blockers."""
    sync_devices(alice, carol, alice)
    is_readable = alice.try_run("cat", "people.bin", "--at", first_operation).stdout == generate_bytes(1)
    return is_readable, [item["operation"] for item in alice.get_json("release", "list")["purge_blockers"]]


after_upgrade = get_purge_state()
alice.run("purge", "people.bin", "--recovery-home", recovery_home)
after_second_purge = get_purge_state()
report_result(
    "the first version is listed while it is readable, and a second purge ends both",
    f"(readable, blockers) after the upgrade: {after_upgrade}, after the second purge: {after_second_purge}",
    after_upgrade in [(True, [first_operation]), (False, [])] and after_second_purge == (False, []),
)
