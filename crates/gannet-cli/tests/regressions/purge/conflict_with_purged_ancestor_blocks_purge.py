# Bug: restore2-4
"""PU-6, WD-15: a conflict whose common ancestor is purged makes `purge --keep-current` and `restore --at` of its directory fail.

Bob edits a CSV file offline while Alice purges its earlier versions. Both conflicting versions are on Alice's device.
`ls --at` also shows a merged file that never existed. --control: Bob does not edit the file.
"""

import random

from survey import *

ROWS = [f"nest-{index},{random.Random(index).randbytes(12).hex()},{index}\n".encode() for index in range(300)]
HEADER = b"tag,code,count\n"


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: device.write("plots/counts.csv", HEADER + b"".join(ROWS)))
    if not IS_CONTROL:
        bob.write("plots/counts.csv", HEADER + b"".join(ROWS).replace(b",7\n", b",bob\n"))
        bob.run("commit")
    alice.write("plots/counts.csv", HEADER + b"".join(ROWS).replace(b",7\n", b",alice\n"))
    alice.run("sync")
    alice.run("purge", "plots", "--keep-current")
    sync_devices(alice, bob, alice)
    alice.write("plots/notes.txt", b"correct\n")
    operation_id = alice.get_json("commit")["operation_ids"][0]
    alice.write("plots/notes.txt", b"mistake\n")
    print("files:", list_files(alice))
    print("ls --at:", format_output(alice.run("ls", "--at", operation_id)))
    restore = alice.run("restore", "plots", "--at", operation_id, expected=None)
    print("restore --at:", format_output(restore))
    alice.run("commit")
    purge = alice.run("purge", "plots", "--keep-current", expected=None)
    print("purge --keep-current:", format_output(purge)[:200])
    return (restore.returncode, purge.returncode) == (0, 0)


run_main(main)
