# Bug: merge2-10
"""Alice removes the first item of a YAML list and appends one, and Bob appends one. Every item has the line `status: open`.

Nothing was moved, but the merge asks for a choice.
--control: Alice removes no item.
"""

from survey import *


def encode_items(names):
    return "".join(f"- name: {name}\n  status: open\n" for name in names).encode()


def create_files(device):
    device.write(".gannetmerge", b"*.yaml\n")
    device.write("tasks.yaml", encode_items("abc"))


def main():
    alice, bob = start_team(["alice", "bob"], create_files)
    alice.write("tasks.yaml", encode_items("abcd" if IS_CONTROL else "bcd"))
    bob.write("tasks.yaml", encode_items("abce"))
    sync_devices(alice, bob, alice)
    reasons = [conflict["reason"] for conflict in list_conflicts(alice)]
    print("expected: no conflict\ngot:", reasons)
    return not reasons


run_main(main)
