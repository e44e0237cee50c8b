# Bug: merge-10
"""Alice edits two files, commits, and then renames one and deletes the other. Bob edits both concurrently.

Bob's versions survive under the old names, without Alice's rows, and no device lists a conflict.
--control: Alice renames and deletes the files without editing them first.
"""

from survey import *

PATHS = ["deleted.csv", "renamed.csv"]


def append_record(device, record):
    for path in PATHS:
        with open(device.directory / path, "a") as file:
            file.write(f"{record},{path}\n")


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: append_record(device, "tag,file\nbase-1"))
    if not IS_CONTROL:
        append_record(alice, "alice-1")
        alice.run("commit")
    (alice.directory / "deleted.csv").unlink()
    (alice.directory / "renamed.csv").rename(alice.directory / "final.csv")
    append_record(bob, "bob-1")
    sync_devices(alice, bob, alice, bob)
    print("expected conflicts on each device:", PATHS)
    is_correct = True
    for device in (alice, bob):
        conflicts = [conflict["path"] for conflict in list_conflicts(device)]
        print(
            f"got on {device.root.name}: {conflicts}, files {list_files(device)}, "
            f"status: {device.run('status').stdout.decode().splitlines()[1]!r}"
        )
        is_correct &= conflicts == PATHS
    return is_correct


run_main(main)
