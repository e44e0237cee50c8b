# Bug: files7-1
"""WD-6: while an update of Bob's .gannetignore is postponed, the held and the received rules both apply.

Other new files are committed, a tracked file that only the received rules match keeps its rename, and the held rules end with the update.
--control: Bob has no ignored file at first, so nothing is postponed.
"""

from survey import *


def create_files(device):
    device.write(".gannetignore", b"*.log\n")
    device.write("site/tracked.secret", b"tracked")
    device.write("site/notes.txt", b"notes")
    device.write("archive/notes.txt", b"archived notes")


def main():
    alice, bob = start_team(["alice", "bob"], create_files)
    if not IS_CONTROL:
        bob.write("debug.log", b"log")
    alice.write(".gannetignore", b"*.secret\n!public.secret\ncache/\n")
    alice.write("tools/.gannetignore", b"*.pyc\n")
    sync_devices(alice, bob)
    initial_paths = set(list_files(alice))
    for path in ("site/new.secret", "site/public.secret", "site/cache/tile.txt", "site/new.txt", "tools/main.pyc"):
        bob.write(path, path.encode())
    (bob.directory / "site/tracked.secret").rename(bob.directory / "archive/tracked.secret")
    sync_devices(bob, alice)
    actual = [sorted(set(list_files(alice)) ^ initial_paths)]
    (bob.directory / "debug.log").unlink(missing_ok=True)
    sync_devices(bob)
    bob.write("later.log", b"later")
    sync_devices(bob, alice)
    actual.append(sorted(set(list_files(alice)) ^ initial_paths))
    changed_paths = ["archive/tracked.secret", "site/new.txt", "site/public.secret", "site/tracked.secret"]
    expected = [changed_paths, sorted([*changed_paths, "later.log"])]
    print(f"expected: {expected}\ngot: {actual}")
    return actual == expected


run_main(main)
