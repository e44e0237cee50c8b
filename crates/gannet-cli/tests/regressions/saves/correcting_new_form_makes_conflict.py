# Bug: saves9-3
"""OF-9: one commit deletes May's tally form and adds June's. Bob reads June's, and moves its count to the next row. That must give no conflict.

With --control, Bob receives the deletion before the addition.
"""

from mount_driver import *


def create_form(counts):
    return b"species,count\n" + b"".join(b"species-%d,%d\n" % (row, counts.get(row, 0)) for row in range(40))


root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("may.csv", create_form({}))
sync_devices(alice, bob)
bob.read_file("may.csv")
(alice.directory / "may.csv").unlink()
if IS_CONTROL:
    sync_devices(alice, bob)
alice.write_file("june.csv", create_form({7: 3}))
sync_devices(alice, bob)
require_condition(bob.read_file("june.csv") == create_form({7: 3}), "june.csv did not arrive")
save_by_rename(bob.directory / "june.csv", create_form({8: 3}))
sync_devices(bob, alice)
report_result(alice.read_files() == {"june.csv": create_form({8: 3})}, "only june.csv, with Bob's edit", alice.list_files())
