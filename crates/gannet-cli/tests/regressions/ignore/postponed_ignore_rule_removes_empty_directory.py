# Bug: ignore10-4
"""WD-6: Alice ignores `raw/`, which has a recorded empty directory. Bob's device postpones that rule, and removes the directory on hers.

--control: Bob has no debug.log, so the rule is not postponed.
"""

from survey import *


def create_files(device):
    device.write("site/.gannetignore", b"*.log\n")
    (device.directory / "site/raw/incoming").mkdir(parents=True)


def main():
    alice, bob = start_team(["alice", "bob"], create_files)
    if not IS_CONTROL:
        bob.write("site/debug.log", b"log")
    alice.write("site/.gannetignore", b"raw/\n")
    alice.write("tools/.gannetignore", b"*.pyc\n")
    sync_devices(alice, bob, bob, alice)
    results = [(device.directory / "site/raw/incoming").is_dir() for device in (alice, bob)]
    print("expected: both devices have site/raw/incoming\ngot:", results)
    return all(results)


run_main(main)
