# Bug: remainders-2
"""BR-2: Bob joins as a writer and syncs a file. An import that has not received his join lowers him to reader, and the file leaves the tree.

--control: Alice syncs before the import.
"""

from membership import *

root = set_up()
alice, bob = create_organization(root, Relay(root)), Device(root, "bob")
link = alice.import_rows(["Bob,,,,birds,writer"])["Bob"]
sync_devices(alice)
bob.join_invitation(link, "birds")
bob.write("survey.txt", b"synced before the import")
sync_devices(bob, *([alice] if IS_CONTROL else []))
alice.import_rows(["Bob,,,,birds,reader"])
sync_devices(alice, bob, alice)
actual = (alice.get_role(bob, "birds"), alice.try_run("--repository", "birds", "cat", "survey.txt").returncode)
report_result("Bob's role and the exit status of `cat`: ('reader', 0)", actual, actual == ("reader", 0))
