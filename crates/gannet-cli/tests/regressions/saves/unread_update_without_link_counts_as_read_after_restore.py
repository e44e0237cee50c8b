# Bug: files10-2
# Variants: --copied
"""OF-8: Bob renames an unread update, and Alice deletes and restores it. His stale save in place must keep that update.

With --copied, Bob moves his working directory with `cp -a` instead of renaming the file. With --control, Alice deletes nothing.
"""

import random
import shutil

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
if "--copied" in sys.argv:
    subprocess.run(["cp", "-a", bob.directory, root / "copy"], check=True)
    shutil.rmtree(bob.directory)
    (root / "copy").rename(bob.directory)
else:
    (bob.directory / path).rename(bob.directory / "route.bin")
    path = "route.bin"
sync_devices(bob, alice)
if not IS_CONTROL:
    (alice.directory / path).unlink()
    sync_devices(alice, bob)
    alice.run_command("restore", path)
    sync_devices(alice, bob)
require_condition((bob.directory / path).stat().st_size == len(update), "the update is not checked out")
bob.write_file(path, save)
sync_devices(bob, alice)
print("notices:", bob.get_json("status")["notices"])
report_result(update in alice.read_files().values(), "Alice's update is in a file", alice.list_files())
