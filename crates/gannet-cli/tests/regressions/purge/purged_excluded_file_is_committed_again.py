# Bug: access-10
"""PU-1, PU-8: a file that a cutoff excludes is purged. Its author's sync commits the unedited file again, and every device gets it.

--control: no role change, so the file is not excluded.
"""

from membership import *

root = set_up()
relay = Relay(root)
url, recovery_home, alice, bob, carol = create_repository(root, relay, {"bob": "admin", "carol": "writer"})
bob.write("people.bin", generate_bytes(1))
sync_devices(bob, carol)
if not IS_CONTROL:
    alice.run("member", "role", "bob", "writer")
sync_devices(alice)
alice.run("purge", "people.bin", "--recovery-home", recovery_home)
sync_devices(alice, carol, bob, bob, carol, alice)
holders = [device.root.name for device in (alice, carol) if device.has_content(generate_bytes(1))]
listing = alice.get_json("release", "list")
report_result(
    "people.bin does not return, or `release list` names it",
    f"in the directories of {holders}, verdict: {alice.get_json('status')['verdict']}, "
    f"purge_blockers: {listing['purge_blockers']}, edited_paths: {listing['edited_paths']}",
    not holders or bool(listing["purge_blockers"] or listing["edited_paths"]),
)
