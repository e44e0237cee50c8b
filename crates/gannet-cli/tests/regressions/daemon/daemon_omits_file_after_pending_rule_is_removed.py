# Bug: files8-3
"""ST-9: while Bob's update of .gannetignore is postponed, Alice removes its rule `*.tif` again. His daemon does not commit map.tif.

No rule matches that file, but no file system event starts a scan. --control: Bob has no ignored .log file, so nothing is postponed.
"""

import time

from survey import *


def wait_until(condition, timeout_s):
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: device.write(".gannetignore", b"*.log\n"))

    def is_received(path):
        alice.run("sync")
        return path in list_files(alice)

    if not IS_CONTROL:
        bob.write("debug.log", b"log")
    alice.write(".gannetignore", b"*.secret\n*.tif\n")
    alice.write("tools/.gannetignore", b"*.pyc\n")
    sync_devices(alice, bob)
    bob.write("map.tif", b"map")
    bob.write("first.txt", b"first")
    bob.spawn("daemon", "--no-discovery")
    require(wait_until(lambda: is_received("first.txt"), 20), "first.txt did not arrive")
    alice.write(".gannetignore", b"*.secret\n")
    alice.write("second.txt", b"second")
    alice.run("sync")
    require(wait_until(lambda: (bob.directory / "second.txt").exists(), 20), "second.txt did not arrive")
    bob.write("third.txt", b"third")
    require(wait_until(lambda: is_received("third.txt"), 20), "third.txt did not arrive")
    has_arrived = wait_until(lambda: is_received("map.tif"), 15)
    print("expected: Alice has map.tif\ngot:", list_files(alice))
    return has_arrived


run_main(main)
