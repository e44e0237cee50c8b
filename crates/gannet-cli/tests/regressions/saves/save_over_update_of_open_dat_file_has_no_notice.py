# Bug: saves9-5
"""WD-12: a program has the single opaque file logger.dat open during an update. A save with none of that update's bytes must get a notice.

There is no logger.tab, so the file is in no set. With --control, its name is logger.bin.
"""

import random

from file_driver import *

PATH = "logger.bin" if IS_CONTROL else "logger.dat"
root, generator = create_root(), random.Random(1)
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file(PATH, generator.randbytes(10_000))
sync_devices(alice, bob)
with open(alice.directory / PATH, "rb") as file:
    file.read()
    bob.write_file(PATH, generator.randbytes(10_000))
    sync_devices(bob, alice)
    require_condition(alice.read_file(PATH) == bob.read_file(PATH), "the update did not arrive")
save_by_rename(alice.directory / PATH, generator.randbytes(10_000))
sync_devices(alice, bob)
actual = [notice["kind"] for notice in alice.get_json("status")["notices"]]
report_result(actual == ["update_replaced"], ["update_replaced"], actual)
