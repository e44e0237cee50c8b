# Bug: private9-5
"""WD-6: while the update of site/.gannetignore is postponed, its rules also exclude a file of Bob's new, unrelated directory.

The new ignore file only starts with the same line as site/.gannetignore. --control: its lines have the opposite order.
"""

from survey import *


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: device.write("site/.gannetignore", b"*.log\n"))
    bob.write("site/debug.log", b"log")
    alice.write("site/.gannetignore", b"*.csv\n")
    alice.write("tools/.gannetignore", b"*.pyc\n")
    sync_devices(alice, bob)
    bob.write("analysis/.gannetignore", b"*.o\n*.log\n" if IS_CONTROL else b"*.log\n*.o\n")
    bob.write("analysis/results.csv", b"results")
    print(format_output(bob.run("sync")))
    sync_devices(alice)
    print("expected: Alice has analysis/results.csv\ngot:", list_files(alice))
    return alice.has_content(b"results")


run_main(main)
