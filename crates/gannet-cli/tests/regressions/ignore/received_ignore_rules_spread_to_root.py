# Bug: ignore10-2
# Variants: --rename-directory --same-file-name
"""WD-6: a postponed site/.gannetignore has `*.csv`. After Bob restores his directory with `cp -a`, no new CSV file outside site is sent.

--rename-directory: he renames site and saves the root's ignore file as `sed -i` does. --same-file-name: site and a new directory
with its own ignore file each get a README.md. --control: he only writes the CSV file.
"""

import shutil

from survey import *


def create_files(device):
    device.write(".gannetignore", b"*.o\n")
    device.write("site/.gannetignore", b"*.log\n")


def main():
    alice, bob = start_team(["alice", "bob"], create_files)
    bob.write("site/debug.log", b"log")
    alice.write("site/.gannetignore", b"*.csv\n")
    alice.write("tools/.gannetignore", b"*.pyc\n")
    sync_devices(alice, bob)
    if IS_CONTROL:
        pass
    elif "--rename-directory" in sys.argv:
        (bob.directory / "site").rename(bob.directory / "field")
        run_program("sed", "-i", "$a*.tmp", bob.directory / ".gannetignore")
    elif "--same-file-name" in sys.argv:
        bob.write("site/README.md", b"site")
        bob.write("birds/README.md", b"birds")
        bob.write("birds/.gannetignore", b"*.bak\n")
    else:
        run_program("cp", "-a", bob.directory, bob.root / "backup")
        shutil.rmtree(bob.directory)
        (bob.root / "backup").rename(bob.directory)
    bob.write("birds/counts.csv", b"counts")
    print(format_output(bob.run("sync")))
    sync_devices(alice, bob, alice)
    print("expected: Alice has birds/counts.csv\ngot:", list_files(alice))
    return alice.has_content(b"counts")


run_main(main)
