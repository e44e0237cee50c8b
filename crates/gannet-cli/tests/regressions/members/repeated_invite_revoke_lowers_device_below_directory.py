# Bug: access10-3
"""OR-1: repeating `invite revoke` lowers a writer of the directory to reader, and excludes a file that he wrote offline.

Bob joins as a writer. Alice, who lacks the join, imports the role reader and revokes the link. She syncs, imports the role writer again,
and repeats `invite revoke` to admit him. Bob then syncs, and she reconciles. --control: she never imports the role reader.
"""

from membership import *

root = set_up()
alice, bob = create_organization(root, Relay(root)), Device(root, "bob")
link = alice.import_rows(["Bob,,,,birds,writer"])["Bob"]
sync_devices(alice)
bob.run("join", link, "--bare")
sync_devices(bob)
bob.run("--repository", "birds", "apply", stdin=b'{"path": "survey.txt", "text": "work of Bob"}')
if not IS_CONTROL:
    alice.import_rows(["Bob,,,,birds,reader"])
alice.run("invite", "revoke", link)
sync_devices(alice, alice)
alice.import_rows(["Bob,,,,birds,writer"])
alice.run("invite", "revoke", link)
sync_devices(alice, bob, alice)
role = alice.get_role(bob, "birds")
alice.run("organization", "reconcile")
sync_devices(*[alice, bob] * 2, alice)
actual = (role, alice.try_run("--repository", "birds", "cat", "survey.txt").stdout)
expected = ("writer", b"work of Bob")
report_result(f"the role of Bob at his admission, and his file after `reconcile`: {expected}", actual, actual == expected)
