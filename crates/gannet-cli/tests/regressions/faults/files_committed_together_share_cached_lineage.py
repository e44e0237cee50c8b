# Bug: faults3-4
# Requires: mkfs.ext4 fallocate
"""Two merged CSV files that are committed together on a nearly full disk are later merged with each other's changes (MG-1, MG-2).

The commit records no lineage for lack of temporary space. Each device derives it, and caches it under a key without the
path, so the second file gets the lineage of the first. With --control the disk has free space.
"""

import os
import random
import subprocess

from power_disk import IS_CONTROL, Disk, compare_values, create_team, driver, read_files, run_main, set_up

PATHS = ["nests.csv", "visits.csv"]
expected = {path: {} for path in PATHS}


def write_row(device, path, tag, stage):
    """Replaces the record `tag`, or appends it."""
    file, note = device.directory / path, random.Random(path + tag).randbytes(100).hex()
    records = {line.split(",")[0]: line for line in file.read_text().splitlines()}
    records[tag], expected[path][tag] = f"{tag},{stage},{note}", stage
    file.write_text("\n".join(records.values()) + "\n")


def main():
    root = set_up()
    disk, relay = Disk(root, "disk", 128 << 20), driver.Relay(root)
    alice, bob = driver.Device(root, "alice"), driver.Device(disk.path, "bob")
    create_team(relay.url, [alice, bob])
    for path in PATHS:
        expected[path] = {f"row{index}": "new" for index in range(3000)}
        records = [f"{tag},new,{random.Random(path + tag).randbytes(100).hex()}\n" for tag in expected[path]]
        alice.write(path, ("tag,stage,note\n" + "".join(records)).encode())
    for device in [alice, bob]:
        device.run("sync")
    for path in PATHS:
        write_row(alice, path, "row1", "eggs")
        write_row(bob, path, "row2", "eggs")
    for device in [alice, bob, alice]:
        device.run("sync")

    # Alice makes more changes, so Bob's are applied to her files.
    for path in PATHS:
        for index in range(100, 110):
            write_row(alice, path, f"row{index}", "chicks")
    write_row(bob, "nests.csv", "row10", "fledged")
    write_row(bob, "visits.csv", "row20", "predated")
    write_row(bob, "visits.csv", "bob", "new")
    # The reserve is 5% of the disk. The rest holds Bob's deltas, but no temporary copy of a file.
    space, filler = os.statvfs(disk.path), disk.path / "filler"
    free_bytes = space.f_blocks * space.f_frsize // 20 + 450_000
    if not IS_CONTROL:
        subprocess.run(["fallocate", "-l", str(space.f_bavail * space.f_frsize - free_bytes), filler], check=True)
    print(bob.run("commit").stdout.decode())
    filler.unlink(missing_ok=True)
    for device in [alice, bob, alice, bob]:
        device.run("sync")

    is_correct = True
    for device in [alice, bob]:
        files = read_files(device)
        print(f"{device.root.name}: files {list(files)}, verdict {device.get_json('status')['verdict']}")
        for path in PATHS:
            stages = dict(line.split(",")[:2] for line in files[path].decode().splitlines()[1:])
            is_correct &= compare_values(f"edits missing from {path}", [], sorted(expected[path].items() - stages.items()))
    return is_correct


run_main(main)
