# Bug: files10-3
# Variants: --recreated
"""WD-15: Bob deletes his edited file, while Alice edits it and Carol deletes it too. His `restore PATH` must return his version.

With --recreated, Carol instead creates the file again after Bob's deletion. With --control, Carol changes nothing.
"""

import random

from mount_driver import *

PATH = "notes.bin"


def increase_depth(device):
    for index in range(6):
        device.write_file(f"{device.name}{index}.txt", b"note %d\n" % index)
        device.run_command("commit")


generator = random.Random(1)
first, bob_version, alice_version, carol_version = (generator.randbytes(6000 + index) for index in range(4))
is_recreated = "--recreated" in sys.argv
root = create_root()
alice, bob, carol = create_team(root, Relay(root), ["alice", "bob", "carol"])
alice.write_file(PATH, first)
sync_devices(alice, bob, carol)
bob.read_file(PATH)
bob.write_file(PATH, bob_version)
bob.run_command("commit")
(bob.directory / PATH).unlink()
increase_depth(alice if is_recreated else carol)
alice.write_file(PATH, alice_version)
if is_recreated:
    sync_devices(bob, carol)
    if not IS_CONTROL:
        carol.write_file(PATH, carol_version)
elif not IS_CONTROL:
    (carol.directory / PATH).unlink()
sync_devices(carol, alice, bob)
require_condition(alice_version in bob.read_files().values(), "Alice's edit did not arrive")
print(bob.run_command("restore", PATH, expected=None).text)
sync_devices(bob)
report_result(bob_version in bob.read_files().values(), "Bob's version is in a file", bob.list_files())
