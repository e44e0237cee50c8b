# Bug: ignore10-5
# Variants: --delete --save-and-rename
"""WD-6: only retained rules match the tracked field/nests.csv. Bob moves it into an ignored directory, and it is deleted for Alice.

--delete: he deletes it. --save-and-rename: he saves it as `sed -i` does and renames field. --control: the rules are checked out.
"""

from survey import *


def create_files(device):
    device.write("site/.gannetignore", b"*.log\n")
    device.write("site/nests.csv", b"nests\n")


def main():
    alice, bob = start_team(["alice", "bob"], create_files)
    if not IS_CONTROL:
        bob.write("site/debug.log", b"log")
    alice.write("site/.gannetignore", b"raw/\n*.csv\n")
    alice.write("tools/.gannetignore", b"*.pyc\n")
    sync_devices(alice, bob)
    bob.write("site/raw/owners.txt", b"owners")
    directory = (bob.directory / "site").rename(bob.directory / "field")
    sync_devices(bob, alice)
    require("field/nests.csv" in list_files(alice), "field/nests.csv was not sent before the trigger")
    if "--delete" in sys.argv:
        (directory / "nests.csv").unlink()
    elif "--save-and-rename" in sys.argv:
        run_program("sed", "-i", "$aeggs", directory / "nests.csv")
        directory.rename(bob.directory / "plot")
    else:
        (directory / "nests.csv").rename(directory / "raw/nests.csv")
    sync_devices(bob, alice)
    print("expected: Alice has nests.csv in field or plot\ngot:", list_files(alice))
    return any(path.startswith(("field/", "plot/")) and path.endswith("nests.csv") for path in list_files(alice))


run_main(main)
