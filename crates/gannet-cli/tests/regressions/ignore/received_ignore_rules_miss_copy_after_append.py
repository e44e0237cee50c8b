# Bug: last11-2
# Variants: --append-to-source --replace-directory
"""WD-6: only retained rules ignore site/locations.secret. Bob copies site and appends a rule to the copy's ignore file. The file is sent.

He had committed a comment at the start of site/.gannetignore before. --append-to-source: he appends to that file and leaves the copy
unchanged. --replace-directory: he edits nothing, and moves site in place of archive by copy and delete. --control: he only copies site.
"""

import shutil

from survey import *


def create_files(device):
    device.write("site/.gannetignore", b"*.log\n")
    device.write("archive/.gannetignore", b"*.bak\n")


def main():
    alice, bob = start_team(["alice", "bob"], create_files)
    bob.write("site/debug.log", b"log")
    alice.write("site/.gannetignore", b"*.secret\n")
    alice.write("tools/.gannetignore", b"*.pyc\n")
    sync_devices(alice, bob)
    bob.write("site/locations.secret", b"private")
    is_replacing = "--replace-directory" in sys.argv and not IS_CONTROL
    if not is_replacing:
        bob.write("site/.gannetignore", b"# site\n*.log\n")
    sync_devices(bob, alice)
    require(not alice.has_content(b"private"), "locations.secret was sent before the trigger")
    if is_replacing:
        shutil.rmtree(bob.directory / "archive")
        shutil.copytree(bob.directory / "site", bob.directory / "archive")
        shutil.rmtree(bob.directory / "site")
    else:
        shutil.copytree(bob.directory / "site", bob.directory / "field")
        if not IS_CONTROL:
            with (bob.directory / ("site" if "--append-to-source" in sys.argv else "field") / ".gannetignore").open("a") as file:
                file.write("*.tmp\n")
    sync_devices(bob, alice)
    print("expected: Alice has no locations.secret\ngot:", list_files(alice))
    return not alice.has_content(b"private")


run_main(main)
