# Bug: ignore10-6
"""WD-6: a postponed rule matches the tracked site/nests.csv. Bob renames site, and a new clone has the file at both paths.

--control: Bob has no debug.log, so the rule is not postponed.
"""

from survey import *


def create_files(device):
    device.write("site/.gannetignore", b"*.log\n")
    device.write("site/nests.csv", b"nests")


def main():
    alice, bob = start_team(["alice", "bob"], create_files)
    if not IS_CONTROL:
        bob.write("site/debug.log", b"log")
    alice.write("site/.gannetignore", b"*.csv\n")
    alice.write("tools/.gannetignore", b"*.pyc\n")
    sync_devices(alice, bob)
    (bob.directory / "site").rename(bob.directory / "field")
    sync_devices(bob, alice, bob, alice)
    carol = Device(alice.root.parent, "carol")
    alice.run("member", "add", carol.key)
    sync_devices(alice)
    carol.run("clone", alice.url, carol.directory)
    paths = [path for path in list_files(carol) if path.endswith(".csv")]
    print("expected: Carol has only field/nests.csv\ngot:", paths, "Bob:", list_files(bob))
    return paths == ["field/nests.csv"]


run_main(main)
