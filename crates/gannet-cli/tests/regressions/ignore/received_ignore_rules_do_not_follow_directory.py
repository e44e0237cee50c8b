# Bug: private9-1
# Variants: --replace-directory --reuse-name --swap
"""WD-6: only the received rules of site/.gannetignore ignore locations.secret. Bob copies site and edits the copy's rules, and it is sent.

--replace-directory: he moves site to the path of a directory that had an ignore file. --reuse-name: he renames site, edits its rules and
creates another site/.gannetignore. --swap: he swaps site and archive. --control: he copies site and appends to the copy's rules.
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
    site = bob.directory / "site"
    if "--replace-directory" in sys.argv and not IS_CONTROL:
        shutil.rmtree(bob.directory / "archive")
        site.rename(bob.directory / "archive")
    elif "--swap" in sys.argv and not IS_CONTROL:
        site.rename(bob.directory / "temporary")
        (bob.directory / "archive").rename(site)
        (bob.directory / "temporary").rename(bob.directory / "archive")
    elif "--reuse-name" in sys.argv and not IS_CONTROL:
        site.rename(bob.directory / "field")
        bob.write("field/.gannetignore", b"*.tmp\n*.log\n")
        bob.write("site/.gannetignore", b"*.log\n")
    else:
        shutil.copytree(site, bob.directory / "field")
        bob.write("field/.gannetignore", b"*.log\n*.tmp\n" if IS_CONTROL else b"*.tmp\n*.log\n")
    sync_devices(bob, alice)
    print("expected: Alice has no locations.secret\ngot:", list_files(alice))
    return not alice.has_content(b"private")


run_main(main)
