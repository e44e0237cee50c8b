# Bug: files7-4
"""WD-11: Bob clones a CSV file, loses state.sqlite and syncs. He reads the file, and sets a cell to a value that it had before his clone.

The save counts as stale, against a version that his directory never had, and his cell is overwritten. --control keeps state.sqlite.
"""

from survey import *

PATH, FIRST_VERSION = "nests.csv", b"tag,stage\nn1,eggs\nn2,eggs\nn3,eggs\n"


def create_files(device):
    device.write(PATH, FIRST_VERSION)
    device.run("commit")
    device.write(PATH, FIRST_VERSION.replace(b"n2,eggs", b"n2,chicks"))


def main():
    alice, bob = start_team(["alice", "bob"], create_files)
    if not IS_CONTROL:
        for path in (bob.directory / ".gannet").glob("state.sqlite*"):
            path.unlink()
    sync_devices(bob)
    expected = (bob.directory / PATH).read_bytes().replace(b"n2,chicks", b"n2,eggs") + b"n4,eggs\n"
    bob.write(PATH, expected)
    print(format_output(bob.run("sync")))
    sync_devices(alice)
    actual = (alice.directory / PATH).read_bytes()
    print(f"expected: {expected}\ngot: {actual}")
    return actual == expected


run_main(main)
