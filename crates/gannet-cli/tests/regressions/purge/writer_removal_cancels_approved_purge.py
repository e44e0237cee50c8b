# Bug: access-9
"""PU-1: removing a writer who had edited the file cancels a purge that the recovery key approved.
The file stays deleted, its content is uploaded again, and nothing reports that.

--control: the second admin syncs before the removal.
"""

from membership import *

root = set_up()
relay = Relay(root)
url, recovery_home, alice, ann, bob, carol = create_repository(root, relay, {"ann": "admin", "bob": "writer", "carol": "writer"})
carol.write("people.bin", generate_bytes(1))
sync_devices(carol, alice, bob, ann)
first_operation = get_head(alice, "people.bin")
bob.write("people.bin", generate_bytes(2))
sync_devices(bob, alice)
alice.run("purge", "people.bin", "--recovery-home", recovery_home)
sync_devices(alice)
if IS_CONTROL:
    sync_devices(ann)
ann.run("member", "remove", "bob")
sync_devices(*[ann, carol, alice] * 3)
readers = [
    device.root.name
    for device in (alice, ann, carol)
    if device.try_run("cat", "people.bin", "--at", first_operation).stdout == generate_bytes(1)
]
listing, verdict = alice.get_json("release", "list"), alice.get_json("status")["verdict"]
report_result(
    "no device reads the purged version, or the purging admin's status or `release list` reports it",
    f"readable on {readers}, files: {list(alice.get_tree())}, verdict: {verdict}, "
    f"releases: {listing['releases']}, purge_blockers: {listing['purge_blockers']}",
    not readers or verdict != "safe" or bool(listing["purge_blockers"] or listing["releases"]),
)
