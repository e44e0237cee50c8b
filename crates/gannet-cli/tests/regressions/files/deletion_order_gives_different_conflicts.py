# Bug: known-B21
"""WD-13: two devices with identical histories disagree about a conflict, and the listed one has no edit.

Alice and Bob both delete the first version of a file. Alice then creates it, deletes it and creates it again. add_deletion
keeps only the targets of the highest deletion so far, which depends on the order of arrival.
--control lets Alice receive Bob's deletion before her second one.
"""

from file_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])


def commit_file(device, path, content):
    """Deletes path if content is None."""
    (device.directory / path).unlink() if content is None else device.write_file(path, content)
    device.run_command("commit")


commit_file(alice, "export.txt", "first\n")
sync_devices(alice, bob)
for index in range(10):  # These give Bob's deletion the greatest depth.
    commit_file(bob, f"note{index}.txt", f"note {index}\n")
commit_file(bob, "export.txt", None)
commit_file(alice, "export.txt", None)
sync_devices(alice, bob)
if IS_CONTROL:
    sync_devices(alice)
for content in ("second\n", None, "third\n"):
    commit_file(alice, "export.txt", content)
sync_devices(alice, bob, alice, bob)

require_condition(alice.run_command("export-history").stdout == bob.run_command("export-history").stdout, "the histories differ")
conflicts = [[conflict["path"] for conflict in device.list_conflicts()] for device in (alice, bob)]
report_result(
    conflicts[0] == conflicts[1],
    "both devices list the same conflicts",
    f"Alice lists {conflicts[0]} with status {alice.get_status()}, and Bob {conflicts[1]} with status {bob.get_status()}",
)
