# Bug: access-4
"""OR-1, OR-4, MB-3: an import that raises the role of a person whose join the admin has not pulled removes the device,
takes all its synced files out of every directory, and lets a second device use the link.

--control: the admin syncs before the import.
"""

from membership import *

root = set_up()
relay = Relay(root)
alice = create_organization(root, relay)
links = alice.import_rows(["Bob,,,,birds,writer", "Carol,,,,birds,writer"])
sync_devices(alice)
bob, carol, other = (Device(root, name) for name in ("bob", "carol", "other"))
carol.join_invitation(links["Carol"], "birds")
bob.join_invitation(links["Bob"], "birds")
bob.write("survey.bin", generate_bytes(1))
sync_devices(bob, carol)
require(carol.read("survey.bin") == generate_bytes(1), "survey.bin did not arrive")
if IS_CONTROL:
    sync_devices(alice)
alice.import_rows(["Bob,,,,birds,admin", "Carol,,,,birds,writer"], expected=(0, 1, 3))
sync_devices(alice, bob, carol, alice, bob, carol)
sync_status, has_file = bob.sync_all().returncode, carol.read("survey.bin") is not None
join_status = other.join_invitation(links["Bob"], "birds", expected=None).returncode
report_result(
    "Bob's sync exits 0, Carol has survey.bin, and a second use of the link fails",
    f"Bob's sync exits {sync_status}, Carol has survey.bin: {has_file}, the second join exits {join_status}",
    sync_status == 0 and has_file and join_status != 0,
)
