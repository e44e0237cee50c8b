# Bug: access-1
"""PU-1: `purge` counts a version as released and never releases it, if only an excluded edit names it as superseded.

--control: the admin syncs before the removal, so that no edit is excluded.
"""

from membership import *

root = set_up()
relay = Relay(root)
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
purge = alice.get_json("purge", "people.bin", "--recovery-home", recovery_home)
sync_devices(alice, carol, alice)
readers = [
    device.root.name
    for device in (alice, carol)
    if device.try_run("cat", "people.bin", "--at", first_operation).stdout == generate_bytes(1)
]
blockers = alice.get_json("release", "list")["purge_blockers"]
report_result(
    "no device reads the first version, or `release list` names what keeps it",
    f"versions_released={purge['versions_released']}, readable on {readers}, purge_blockers={blockers}, "
    f"verdict={alice.get_json('status')['verdict']}",
    not readers or bool(blockers),
)
