# Bug: remainders-4
"""After `!*` is added to `.gannetmerge`, devices that have the merged file list no conflict, while the others list one (MG-9).

With --control the rule precedes the concurrent edits.
"""

from survey import *

PATH, BASE = "nests.csv", b"tag,stage\nn1,eggs\n"


def main():
    alice, bob, carol = start_team(["alice", "bob", "carol"], lambda device: device.write(PATH, BASE))
    if IS_CONTROL:
        alice.write(".gannetmerge", b"!*\n")
    alice.write(PATH, BASE + b"alice,chicks\n")
    bob.write(PATH, BASE + b"bob,empty\n")
    sync_devices(alice, bob, alice)
    alice.write(".gannetmerge", b"!*\n")
    sync_devices(alice, bob, carol, alice, bob)
    conflict_counts = [len(list_conflicts(device)) for device in (alice, bob, carol)]
    print(f"expected: one conflict count on all devices\ngot: {conflict_counts}")
    return len(set(conflict_counts)) == 1


run_main(main)
