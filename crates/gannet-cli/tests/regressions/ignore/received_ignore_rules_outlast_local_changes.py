# Bug: files8-2
# Variants: --rename-twice --rename-and-edit --copy --reused-name --lost-state --large-deleted-rules --later-edit --later-rename
"""WD-6: Bob's update of site/.gannetignore is postponed, and only its received rules ignore site/locations.secret.

Whatever then happens to the ignore file, locations.secret stays private and other new files are sent. By default Bob
replaces the rules, and finally syncs the file with a negation. --control: nothing happens to the ignore file.
"""

import shutil

from survey import *


def create_files(device):
    device.write("site/.gannetignore", b"*.log\n")
    device.write("site/tracked.secret", b"shared")
    device.write("site/raw/notes.txt", b"notes")


def change_rules(alice, bob):
    """Returns the directory that then has Bob's private file."""
    variant = next((argument for argument in sys.argv[1:] if argument.startswith("--")), None)
    if variant == "--control":
        return "site"
    if variant is None:
        bob.write("site/.gannetignore", b"*.tmp\n*.log\n")
        return "site"
    if variant == "--copy":
        shutil.copytree(bob.directory / "site", bob.directory / "field")
        return "field"
    if variant in ("--lost-state", "--large-deleted-rules"):
        (alice.directory / "site/.gannetignore").unlink()
        sync_devices(alice, bob)
        (bob.directory / "site/debug.log").unlink()
        if variant == "--lost-state":
            for path in (bob.directory / ".gannet").glob("state.sqlite*"):
                path.unlink()
        return "site"
    (bob.directory / "site").rename(bob.directory / "field")
    if variant == "--rename-and-edit":
        bob.write("field/.gannetignore", b"*.tmp\n*.log\n")
    if variant == "--reused-name":
        bob.write("site/.gannetignore", b"*.secret\n")
    sync_devices(bob, alice)
    require("field/tracked.secret" in list_files(alice), "the tracked file did not move")
    if variant == "--rename-twice":
        (bob.directory / "field").rename(bob.directory / "plot")
        return "plot"
    if variant == "--later-edit":
        alice.write("field/.gannetignore", b"*.log\n*.tmp\n")
    if variant == "--later-rename":
        (bob.directory / "field/debug.log").unlink()
        (alice.directory / "field").rename(alice.directory / "plot")
    return "field"


def main():
    alice, bob = start_team(["alice", "bob"], create_files)
    bob.write("site/debug.log", b"log")
    comment = b"".join(b"# %d\n" % index for index in range(2000)) if "--large-deleted-rules" in sys.argv else b""
    alice.write("site/.gannetignore", comment + b"*.secret\n")
    alice.write("tools/.gannetignore", b"*.pyc\n")
    sync_devices(alice, bob)
    bob.write("site/locations.secret", b"private")
    directory = change_rules(alice, bob)
    sync_devices(alice, bob, bob, alice)
    bob.write(f"{directory}/new.txt", b"new")
    sync_devices(bob, alice)
    expected, actual = [False, True], [alice.has_content(b"private"), alice.has_content(b"new")]
    if not any(argument.startswith("--") for argument in sys.argv[1:]):
        bob.write("site/.gannetignore", b"*.log\n!locations.secret\n")
        sync_devices(bob, alice, bob)
        expected += [True, False]
        actual += [alice.has_content(b"private"), (bob.directory / ".gannet/received-rules.json").exists()]
    print(f"expected: {expected}\ngot: {actual}, Alice has {list_files(alice)}")
    return actual == expected


run_main(main)
