# Bug: files7-1
# Variants: --removed-rule
"""WD-6: Alice adds `*.secret` to the root's .gannetignore, and moves `*.log` to a new site/.gannetignore. Bob syncs, and then writes a .secret file.

His next sync sends it to every device, since the update of his root rules was postponed.
--removed-rule: she drops `*.log`, and adds an unrelated .gannetignore. --control: Bob has no ignored .log file.
"""

from survey import *


def create_files(device):
    device.write(".gannetignore", b"*.log\n")
    device.write("site/notes.txt", b"notes")


def main():
    alice, bob = start_team(["alice", "bob"], create_files)
    if not IS_CONTROL:
        bob.write("site/debug.log", b"log")
    alice.write(".gannetignore", b"*.secret\n")
    if "--removed-rule" in sys.argv:
        alice.write("tools/.gannetignore", b"*.pyc\n")
    else:
        alice.write("site/.gannetignore", b"*.log\n")
    sync_devices(alice, bob)
    bob.write("locations.secret", b"private")
    sync_devices(bob, alice)
    print("expected: Alice has no locations.secret\ngot:", list_files(alice))
    return "locations.secret" not in list_files(alice)


run_main(main)
