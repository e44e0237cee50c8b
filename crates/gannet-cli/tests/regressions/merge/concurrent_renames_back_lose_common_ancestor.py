# Bug: merge4-4
"""Alice and Bob each rename a CSV file and rename it back while offline, and each appends a record.

Alice's file is compared with the version that Bob's rename deleted, so it has no common ancestor with his.
--control: Bob does not rename the file.
"""

from survey import *

TABLE = b"tag,eggs\nbase-1,1\nbase-2,2\n"


def rename_file(device, source, target):
    (device.directory / source).rename(device.directory / target)
    device.run("commit")


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: device.write("nests.csv", TABLE))
    rename_file(alice, "nests.csv", "alice.csv")
    alice.write("notes.txt", b"unrelated\n")
    alice.run("commit")
    rename_file(alice, "alice.csv", "nests.csv")
    alice.write("nests.csv", TABLE + b"alice-1,3\n")
    bob.write("nests.csv", TABLE + b"bob-1,4\n")
    bob.run("commit")
    if not IS_CONTROL:
        rename_file(bob, "nests.csv", "bob.csv")
        rename_file(bob, "bob.csv", "nests.csv")
    sync_devices(alice, bob, alice)
    if list_conflicts(bob):
        print(format_output(bob.run("resolve", "nests.csv", "--merge", expected=(0, 1))))
    records = sorted((bob.directory / "nests.csv").read_text().split()[1:])
    print(f"expected: 4 records\ngot: {records}")
    return records == ["alice-1,3", "base-1,1", "base-2,2", "bob-1,4"]


run_main(main)
