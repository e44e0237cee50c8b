# Bug: files10-4
# Variants: --renamed-back
"""OF-8: Bob renames a file whose update nothing has read, and commits. His stale save by rename must keep that update.

With --renamed-back, he then gives it its former name. With --control, he does not rename it.
"""

import random

from mount_driver import *

generator = random.Random(1)
first, update, save = (generator.randbytes(length) for length in (6000, 6100, 6200))
root, path = create_root(), "plan.bin"
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file(path, first)
sync_devices(alice, bob)
bob.read_file(path)
alice.write_file(path, update)
sync_devices(alice, bob)
if not IS_CONTROL:
    for new_path in ["route.bin", path] if "--renamed-back" in sys.argv else ["route.bin"]:
        (bob.directory / path).rename(bob.directory / new_path)
        path = new_path
        sync_devices(bob, alice)
require_condition((bob.directory / path).stat().st_size == len(update), "the update is not checked out")
save_by_rename(bob.directory / path, save)
sync_devices(bob, alice)
print("notices:", bob.get_json("status")["notices"])
report_result(update in alice.read_files().values(), "Alice's update is in a file", alice.list_files())
