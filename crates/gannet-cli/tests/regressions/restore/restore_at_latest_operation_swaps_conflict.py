# Bug: restore2-9
# Variants: --edit-in-conflict
"""WD-12, WD-15: during a conflict, `restore . --at` of the latest operation replaces a user's version with the colleague's and ends the conflict.

Nothing has changed since that operation, yet `diff --at` lists changes on one of the two devices.
--edit-in-conflict: that operation edits one side of the conflict. --control: the users take turns.
"""

from survey import *


def main():
    devices = alice, bob = start_team(["alice", "bob"], lambda device: device.write("report.txt", b"draft\n"))
    for device in devices:
        if IS_CONTROL:
            device.run("sync")
            device.get_tree()
        device.write("report.txt", f"text of {device.root.name}\n".encode())
        device.run("sync")
    alice.run("sync")
    alice.write("report.txt" if "--edit-in-conflict" in sys.argv else "notes.txt", b"note\n")
    operation_id = alice.get_json("commit")["operation_ids"][0]
    sync_devices(alice, bob)
    is_correct = True
    for device in devices:
        expected = ((device.directory / "report.txt").read_bytes(), len(list_conflicts(device)))
        differences = device.run("diff", "--at", operation_id).stdout
        print(f"diff --at: {differences}")
        is_correct &= b"report" not in differences
        device.run("restore", ".", "--at", operation_id)
        actual = ((device.directory / "report.txt").read_bytes(), len(list_conflicts(device)))
        print(f"{device.root.name}: expected {expected}, got {actual}")
        is_correct &= actual == expected
    return is_correct


run_main(main)
