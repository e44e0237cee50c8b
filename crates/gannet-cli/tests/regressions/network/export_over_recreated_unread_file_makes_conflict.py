# Bug: files10-6
"""OF-9: Alice deletes a file and creates it again. Bob has read neither version, so his export over it must give no conflict.

With --control, Alice replaces the file without deleting it.
"""

import random

from mount_driver import *

generator = random.Random(1)
first, update, save = (generator.randbytes(length) for length in (6000, 6100, 6200))
root, path = create_root(), "plan.bin"
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file(path, first)
sync_devices(alice, bob)
if not IS_CONTROL:
    (alice.directory / path).unlink()
    sync_devices(alice, bob)
alice.write_file(path, update)
sync_devices(alice, bob)
require_condition((bob.directory / path).stat().st_size == len(update), "the update is not checked out")
save_by_rename(bob.directory / path, save)
sync_devices(bob, alice)
report_result(alice.read_files() == {path: save}, "only Bob's export", alice.list_files())
