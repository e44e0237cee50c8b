# Bug: private9-7
# Variants: --unrelated --within
"""WD-6: only received rules ignore `private/`, which has a tracked file. Bob renames its parent twice, and the file moves on every device.

--unrelated: he renames a directory whose own ignore file has the same text. --within: he moves the file within `private/`.
--control: he renames the parent once.
"""

from survey import *


def create_files(device):
    for name in ("site", "archive"):
        device.write(f"{name}/.gannetignore", b"*.log\n")
        device.write(f"{name}/private/{name}.txt", name.encode())


def main():
    alice, bob = start_team(["alice", "bob"], create_files)
    bob.write("site/debug.log", b"log")
    alice.write("site/.gannetignore", b"private/\n")
    alice.write("tools/.gannetignore", b"*.pyc\n")
    sync_devices(alice, bob)
    bob.write("site/private/owners.txt", b"owners")
    (bob.directory / "site").rename(bob.directory / "field")
    sync_devices(bob, alice)
    if IS_CONTROL:
        expected = "field/private/site.txt"
    elif "--within" in sys.argv:
        expected = "field/private/old/site.txt"
        (bob.directory / "field/private/old").mkdir()
        (bob.directory / "field/private/site.txt").rename(bob.directory / expected)
    else:
        is_unrelated = "--unrelated" in sys.argv
        expected = "plot/private/archive.txt" if is_unrelated else "plot/private/site.txt"
        (bob.directory / ("archive" if is_unrelated else "field")).rename(bob.directory / "plot")
    sync_devices(bob, alice)
    print(f"expected: Alice has {expected} and no owners.txt\ngot:", list_files(alice))
    return expected in list_files(alice) and not alice.has_content(b"owners")


run_main(main)
