# Bug: access-8
"""MB-12: a device whose cutoff excludes its edit keeps and shares its own files, except a merged one: its rows leave every directory.

--control: no concurrent edit, so the file is not merged.
"""

from membership import *

root = set_up()
relay = Relay(root)
url, recovery_home, alice, bob, carol = create_repository(root, relay, {"bob": "admin", "carol": "writer"})
base = b"id,observer\n" + b"".join(b"%d,alice\n" % index for index in range(1000))
alice.write("counts.csv", base)
sync_devices(alice, bob, carol)
bob.write("counts.csv", base + b"2001,bob\n")
if not IS_CONTROL:
    carol.write("counts.csv", base + b"3001,carol\n")
sync_devices(bob, carol, bob)
require(b"2001,bob" in carol.read("counts.csv"), "the row did not arrive")
alice.run("member", "role", "bob", "writer")
sync_devices(*[alice, bob, carol] * 3)
holders = [device.root.name for device in (alice, bob, carol) if any(b"2001,bob" in device.read(path) for path in device.get_tree())]
report_result("Bob's row is in a file on all three devices", f"devices with the row: {holders}", len(holders) == 3)
