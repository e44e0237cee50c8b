# Bug: files8-2
# Variants: --moved-rules --local-rename --local-edit
"""WD-6: Bob's update of site/.gannetignore is postponed, and only its received rules ignore site/locations.secret.

Alice then renames site, and Bob's next syncs send that file to every device.
--moved-rules: she moves the ignore file to a subdirectory. --local-rename: Bob renames site. --local-edit: Bob appends a rule.
--control: Bob has no ignored .log file, so the update is not postponed.
"""

from survey import *


def create_files(device):
    device.write("site/.gannetignore", b"*.log\n")
    device.write("site/raw/notes.txt", b"notes")


def main():
    alice, bob = start_team(["alice", "bob"], create_files)
    if not IS_CONTROL:
        bob.write("site/debug.log", b"log")
    alice.write("site/.gannetignore", b"*.secret\n")
    alice.write("tools/.gannetignore", b"*.pyc\n")
    sync_devices(alice, bob)
    bob.write("site/locations.secret", b"private")
    sync_devices(bob, alice)
    if "--moved-rules" in sys.argv:
        (alice.directory / "site/.gannetignore").rename(alice.directory / "site/raw/.gannetignore")
    elif "--local-rename" in sys.argv:
        (bob.directory / "site").rename(bob.directory / "field")
    elif "--local-edit" in sys.argv:
        bob.write("site/.gannetignore", (bob.directory / "site/.gannetignore").read_bytes() + b"*.tmp\n")
    else:
        (alice.directory / "site").rename(alice.directory / "field")
    sync_devices(alice, bob, bob, alice)
    print("expected: Alice has no locations.secret\ngot:", list_files(alice))
    return not alice.has_content(b"private")


run_main(main)
