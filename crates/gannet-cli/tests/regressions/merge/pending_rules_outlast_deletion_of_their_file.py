# Bug: files8-2
"""WD-6: Alice deletes site/.gannetignore while Bob's update of it is postponed. Only that update ignores site/locations.secret.

The file stays private after Bob removes his other ignored file, and the deletion is applied once he moves it away.
--control: Bob has no ignored .log file, so the update is not postponed.
"""

from survey import *


def create_files(device):
    device.write("site/.gannetignore", b"*.log\n")
    device.write("site/notes.txt", b"notes")


def main():
    alice, bob = start_team(["alice", "bob"], create_files)
    if not IS_CONTROL:
        bob.write("site/debug.log", b"log")
    alice.write("site/.gannetignore", b"*.secret\n")
    alice.write("tools/.gannetignore", b"*.pyc\n")
    sync_devices(alice, bob)
    bob.write("site/locations.secret", b"private")
    (alice.directory / "site/.gannetignore").unlink()
    sync_devices(alice, bob)
    (bob.directory / "site/debug.log").unlink(missing_ok=True)
    bob.write("site/new.txt", b"new")
    sync_devices(bob, bob, alice)
    (bob.directory / "site/locations.secret").unlink()
    actual = [sorted(path for path in list_files(alice) if path.startswith("site/"))]
    sync_devices(bob)
    actual.append((bob.directory / "site/.gannetignore").exists())
    expected = [["site/new.txt", "site/notes.txt"], False]
    print(f"expected: {expected}\ngot: {actual}")
    return actual == expected


run_main(main)
