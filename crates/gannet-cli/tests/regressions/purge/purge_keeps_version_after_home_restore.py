# Bug: access-21
"""PU-1: after a home was restored from a backup, an edit supersedes a version of a greater depth.
`purge` counts that version as released and never releases it.

--control: the home is not restored.
"""

from membership import *

root = set_up()
relay = Relay(root)
url, recovery_home, alice, bob = create_repository(root, relay, {"bob": "writer"})
restore_directory(bob.home, root / "backup")
for seed in range(4):
    bob.write("people.bin", generate_bytes(seed))
    sync_devices(bob, alice)
operation = get_head(bob, "people.bin")
if not IS_CONTROL:
    restore_directory(root / "backup", bob.home)
bob.write("people.bin", generate_bytes(9))
sync_devices(bob, alice)
purge = alice.get_json("purge", "people.bin", "--recovery-home", recovery_home)
sync_devices(alice, bob, alice)
readers = [
    device.root.name for device in (alice, bob) if device.try_run("cat", "people.bin", "--at", operation).stdout == generate_bytes(3)
]
blockers = alice.get_json("release", "list")["purge_blockers"]
report_result(
    "no device reads the fourth version, or `release list` names what keeps it",
    f"versions_released={purge['versions_released']} of 5, readable on {readers}, purge_blockers={blockers}, "
    f"verdict={alice.get_json('status')['verdict']}",
    not readers or bool(blockers),
)
