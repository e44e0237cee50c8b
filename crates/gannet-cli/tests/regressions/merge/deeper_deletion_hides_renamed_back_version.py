# Bug: merge5-5
"""Bob appends to a CSV file and renames it. Alice, who lacks both, deletes it. Bob syncs and renames it back, and Carol appends offline.

Alice's deletion is the deeper one, so Bob's file is compared only with the version that she deleted, and has no ancestor.
--control: Alice makes no unrelated commits first, so her deletion is less deep.
"""

from survey import *

PATH = "nests.csv"


def append_record(device, record):
    device.write(PATH, (device.directory / PATH).read_bytes() + record)
    device.run("commit")


def rename_file(device, source, target):
    (device.directory / source).rename(device.directory / target)
    device.run("commit")


def main():
    alice, bob, carol = start_team(["alice", "bob", "carol"], lambda device: device.write(PATH, b"tag,eggs\nbase-1,1\n"))
    append_record(bob, b"bob-1,2\n")
    sync_devices(bob, carol)
    rename_file(bob, PATH, "season.csv")
    for index in range(0 if IS_CONTROL else 6):
        alice.write("notes.txt", b"note %d\n" % index)
        alice.run("commit")
    (alice.directory / PATH).unlink()
    sync_devices(alice, bob)
    rename_file(bob, "season.csv", PATH)
    append_record(bob, b"bob-2,3\n")
    append_record(carol, b"carol-1,4\n")
    sync_devices(bob, carol, bob)
    if list_conflicts(bob):
        print(format_output(bob.run("resolve", PATH, "--merge", expected=(0, 1))))
    records = sorted((bob.directory / PATH).read_text().split()[1:])
    print(f"expected: four records\ngot: {records}")
    return records == ["base-1,1", "bob-1,2", "bob-2,3", "carol-1,4"]


run_main(main)
