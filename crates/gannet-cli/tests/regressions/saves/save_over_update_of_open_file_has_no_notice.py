# Bug: checks-1
# Variants: --two-updates --partial-edit
"""WD-12: a program has an opaque file open during an update. A save with none of that update's bytes must get a notice.

With --two-updates, an earlier update arrives first. With --partial-edit the save keeps half of the update, and with
--control nothing has the file open. Those get no notice, and no variant gives a conflict.
"""

import random

from file_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
generator, is_partial = random.Random(1), "--partial-edit" in sys.argv
alice.write_file("grid.bin", generator.randbytes(10_000))
sync_devices(alice, bob)
with open(os.devnull if IS_CONTROL else alice.directory / "grid.bin", "rb"):
    for _ in range(2 if "--two-updates" in sys.argv else 1):
        bob.write_file("grid.bin", generator.randbytes(10_000))
        sync_devices(bob, alice)
        update = alice.read_file("grid.bin")
edit = generator.randbytes(5000) + (update[5000:] if is_partial else b"")
save_by_rename(alice.directory / "grid.bin", edit)
sync_devices(alice, bob)
actual = (list(bob.read_files().values()) == [edit], [notice["kind"] for notice in alice.get_json("status")["notices"]])
expected = (True, [] if IS_CONTROL or is_partial else ["update_replaced"])
report_result(actual == expected, f"Bob has only the edit, and Alice's notices: {expected}", actual)
