# Bug: access-16
# Variants: --edited-in-later-epoch
"""PU-6, PU-1: `purge` names another path only if it has the same root. It omits a byte-identical file from another key epoch,
and a copy with appended rows that keeps nearly all purged blocks stored.

--control: one epoch, and an unedited copy.
--edited-in-later-epoch: the copy from the later epoch has appended bytes too.
"""

from membership import *

root = set_up()
relay = Relay(root)
url, recovery_home, alice, bob, carol = create_repository(root, relay, {"bob": "writer", "carol": "writer"})
large = generate_bytes(2, 8_000_000)
alice.write("large.bin", large)
sync_devices(alice, carol)
carol.write("backup/large.bin", large + (b"" if IS_CONTROL else b"appended"))
sync_devices(carol, alice)
if not IS_CONTROL:
    alice.run("member", "remove", "bob")  # Any used invitation also starts an epoch.
is_edited = "--edited-in-later-epoch" in sys.argv
people = generate_bytes(1, 8_000_000) if is_edited else generate_bytes(1)
alice.write("people.bin", people)
carol.write("backup/people.bin", people + (b"appended" if is_edited and not IS_CONTROL else b""))
sync_devices(alice, carol, alice)
omissions = []
for path in ("people.bin", "large.bin"):
    purge = alice.get_json("purge", path, "--recovery-home", recovery_home)
    if f"backup/{path}" not in str(purge) + str(alice.get_json("release", "list")):
        omissions.append(f"backup/{path} (bytes_released={purge['bytes_released']}, freed_bytes={purge['freed_bytes']})")
report_result("`purge` names both files below backup/", f"not named: {omissions}", not omissions)
