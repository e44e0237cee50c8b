# Bug: files10-5
"""OF-9: one commit deletes May's tally form and fills June's existing one. Bob's correction of June's must give no conflict.

With --control, Bob receives the deletion first.
"""

from mount_driver import *

HEADER = b"species,count\n"


def create_form(counts):
    return HEADER + b"".join(b"species-%d,%d\n" % (row, counts.get(row, 0)) for row in range(40))


root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("may.csv", create_form({}))
alice.write_file("june.csv", HEADER)
sync_devices(alice, bob)
bob.read_files()
(alice.directory / "may.csv").unlink()
if IS_CONTROL:
    sync_devices(alice, bob)
alice.write_file("june.csv", create_form({7: 3}))
sync_devices(alice, bob)
require_condition(bob.read_file("june.csv") == create_form({7: 3}), "june.csv did not arrive")
save_by_rename(bob.directory / "june.csv", create_form({8: 3}))
sync_devices(bob, alice)
report_result(alice.read_files() == {"june.csv": create_form({8: 3})}, "only june.csv, with Bob's edit", alice.list_files())
