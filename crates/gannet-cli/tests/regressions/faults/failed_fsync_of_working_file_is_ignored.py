# Bug: power-5
# Requires: cc mkfs.ext4
"""A commit ignores a failed fsync of a working file, and trusts its record (HI-1, WD-7; docs/files.md#commits).

After power loss the file is empty, and the next sync commits that over the saved version, for every device.
With --control, the fsync succeeds.
"""

import random

from power_disk import IS_CONTROL, Disk, build_fault_library, compare_values, create_team, driver, read_files, run_main, set_up


def main():
    root, content = set_up(), random.Random(1).randbytes(200_000)
    disk, relay = Disk(root, "disk"), driver.Relay(root)
    author, colleague = driver.Device(disk.path, "author"), driver.Device(root, "colleague")
    create_team(relay.url, [author, colleague])
    colleague.write("notes.txt", b"an unrelated file\n")
    colleague.run("sync")
    disk.sync_file_system()

    author.write("photo.jpg", content)
    fault = [
        "env",
        f"LD_PRELOAD={build_fault_library(root)}",
        "FAULT_PATH=photo.jpg",
        "FAULT_SYNC_ONLY=1",
        "FAULT_KIND=eio",
        "FAULT_INDEX=0",
    ]
    result = author.run("sync", prefix=[] if IS_CONTROL else fault, expected=None)
    print(f"sync exited {result.returncode} with stderr {result.stderr!r}; verdict:", author.get_json("status")["verdict"])
    if result.returncode != 0:
        return True
    colleague.run("sync")
    disk.lose_power()

    for device in [author, colleague] * 2:
        device.run("sync", expected=None)
    files = read_files(colleague)
    print("colleague's file sizes:", {path: len(data) for path, data in files.items()}, "verdict:", colleague.get_json("status")["verdict"])
    return compare_values("colleague has the photo", True, content in files.values())


run_main(main)
