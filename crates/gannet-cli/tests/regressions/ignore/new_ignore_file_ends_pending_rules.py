# Bug: files9-4
# Variants: --one-commit
"""WD-6: Bob's update of site/.gannetignore is postponed, and only its received rules ignore site/locations.secret.

Alice renames site, and later starts a new site directory with its own ignore file. Bob's next syncs send his file to every device.
--one-commit: she does both in one commit. --control: Bob has no ignored .log file, so the first update is not postponed.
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
    (alice.directory / "site").rename(alice.directory / "field")
    if "--one-commit" not in sys.argv:
        sync_devices(alice, bob, bob, alice)
        require(not alice.has_content(b"private"), "the rename alone sent the file")
    alice.write("site/.gannetignore", b"*.tmp\n")
    sync_devices(alice, bob, bob, alice)
    print("expected: Alice has no locations.secret\ngot:", list_files(alice))
    return not alice.has_content(b"private")


run_main(main)
