# Bug: ignore10-3
# Variants: --replace-directory
"""WD-6: only received rules ignore site/locations.secret. Bob copies site over archive, which has a tracked ignore file, and it is sent.

--replace-directory: he removes archive first. --control: he copies site to a new path.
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
    sync_devices(bob, alice)
    require(not alice.has_content(b"private"), "locations.secret was sent before the trigger")
    if "--replace-directory" in sys.argv:
        shutil.rmtree(bob.directory / "archive")
    shutil.copytree(bob.directory / "site", bob.directory / ("field" if IS_CONTROL else "archive"), dirs_exist_ok=True)
    sync_devices(bob, alice)
    print("expected: Alice has no locations.secret\ngot:", list_files(alice))
    return not alice.has_content(b"private")


run_main(main)
