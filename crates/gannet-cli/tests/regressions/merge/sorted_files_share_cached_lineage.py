# Bug: faults3-4
"""Two merged CSV files that are sorted and committed together are later merged with each other's changes (MG-1, MG-2).

The lineage of a sort exceeds the size that an operation records. Each device derives it, and caches it under a key without
the path, so the second file gets the lineage of the first. With --control each file has its own commit.
"""

import random

from survey import *

PATHS, ROW_COUNT = ["nests.csv", "visits.csv"], 12000
expected = {path: {} for path in PATHS}


def write_rows(device, path, stages, is_sorted=False):
    """Replaces or appends the record of each tag in `stages`. `is_sorted` sorts all records by their note."""
    file = device.directory / path
    records = {line.split(",")[0]: line for line in (file.read_text().splitlines()[1:] if file.exists() else [])}
    records |= {tag: f"{tag},{stage},{random.Random(tag).randbytes(6).hex()}" for tag, stage in stages.items()}
    expected[path] |= stages
    lines = sorted(records.values(), key=lambda line: line.split(",")[2]) if is_sorted else records.values()
    file.write_text("tag,stage,note\n" + "\n".join(lines) + "\n")


def create_files(device):
    for path in PATHS:
        write_rows(device, path, {f"{path[0]}{index}": "new" for index in range(ROW_COUNT)})


def main():
    alice, bob = start_team(["alice", "bob"], create_files)
    for path in PATHS:
        write_rows(alice, path, {f"{path[0]}1": "eggs"})
        write_rows(bob, path, {f"{path[0]}2": "eggs"})
    sync_devices(alice, bob, alice)
    for path in PATHS:
        write_rows(alice, path, {f"{path[0]}3": "chicks"})
        write_rows(bob, path, {}, is_sorted=True)
        if IS_CONTROL:
            bob.run("commit")
    sync_devices(alice, bob, alice)
    is_correct = True
    for device in [alice, bob]:
        print(f"{device.root.name}: files {list_files(device)}, verdict {device.get_json('status')['verdict']}")
        for path in PATHS:
            stages = dict(line.split(",")[:2] for line in (device.directory / path).read_text().splitlines()[1:])
            wrong_stages = {tag: (stage, stages.get(tag)) for tag, stage in expected[path].items() if stages.get(tag) != stage}
            print(f"{path}: (expected, actual) stages {wrong_stages}")
            is_correct &= not wrong_stages
    return is_correct


run_main(main)
