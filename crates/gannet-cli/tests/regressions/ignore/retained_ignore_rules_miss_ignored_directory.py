# Bug: private9-7
# Variants: --empty-directory
"""WD-6: only the received rules ignore `private/`. After Bob renames site, a file that he moves into `private/` and edits there is sent.

--empty-directory: the name of an empty directory in it is sent. --control: he does not rename site.
"""

from survey import *


def create_files(device):
    device.write("site/.gannetignore", b"*.log\n")
    device.write("site/nests.txt", b"nests")


def main():
    alice, bob = start_team(["alice", "bob"], create_files)
    bob.write("site/debug.log", b"log")
    alice.write("site/.gannetignore", b"private/\n")
    alice.write("tools/.gannetignore", b"*.pyc\n")
    sync_devices(alice, bob)
    bob.write("site/private/owners.txt", b"owners")
    directory = bob.directory / "site"
    if not IS_CONTROL:
        directory = directory.rename(bob.directory / "field")
    sync_devices(bob, alice)
    require(not alice.has_content(b"owners"), "private/owners.txt was sent before the trigger")
    if IS_CONTROL or "--empty-directory" in sys.argv:
        (directory / "private/eagle-57N-6W").mkdir()
    if "--empty-directory" not in sys.argv:
        (directory / "nests.txt").rename(directory / "private/nests.txt").write_bytes(b"nests with exact locations")
    sync_devices(bob, alice)
    paths = [str(path.relative_to(alice.directory)) for path in alice.directory.glob("*/private/*")]
    print("expected: Alice has nothing in private/\ngot:", paths)
    return not paths


run_main(main)
