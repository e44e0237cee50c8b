# Bug: undo-2
"""Alice deletes .gannetignore, which stays on Bob's device because it ignores a file there. He adds a rule, and gets a conflict.

--control: Bob has no ignored file.
"""

from survey import *


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: device.write(".gannetignore", b"*.log\n"))
    if not IS_CONTROL:
        bob.write("debug.log", b"log")
    (alice.directory / ".gannetignore").unlink()
    sync_devices(alice, bob)
    bob.write(".gannetignore", b"*.log\n*.tmp\n")
    sync_devices(bob, alice)
    require("debug.log" not in list_files(alice), "debug.log was committed")
    print("expected: no conflict\ngot:", list_conflicts(alice))
    return not list_conflicts(alice)


run_main(main)
