# Bug: power-7
# Requires: mkfs.ext4
"""A clone records durably that the adoption of a copy is finished, and does not fsync the adopted records (WD-3).

After power loss, the copy's outdated files are committed as new work, for every device.
With --control, the kernel has written state.sqlite-wal before the power loss.
"""

import random
import shutil

from power_disk import IS_CONTROL, Disk, compare_values, create_team, driver, read_files, run_main, set_up


def main():
    root, rng = set_up(), random.Random(1)
    disk, relay = Disk(root, "disk"), driver.Relay(root)
    author, newcomer = driver.Device(root, "author"), driver.Device(disk.path, "newcomer")
    url = create_team(relay.url, [author])
    for path in ["photo.jpg", "report.odt"]:
        author.write(path, rng.randbytes(30_000))
    author.run("member", "add", newcomer.key)
    author.run("sync")
    shutil.copytree(author.directory, newcomer.directory, ignore=shutil.ignore_patterns(".gannet"))
    disk.sync_file_system()
    author.write("report.odt", rng.randbytes(31_000))
    author.run("sync")

    print("clone exited", newcomer.run("clone", url, newcomer.directory, "--no-content", expected=(0, 3)).returncode)
    if IS_CONTROL:
        disk.sync_file_system()
    disk.lose_power()

    print("repeated clone exited", newcomer.run("clone", url, newcomer.directory, expected=None).returncode)
    for device in [newcomer, author] * 2:
        device.run("sync", expected=None)
    return compare_values("author's files", ["photo.jpg", "report.odt"], list(read_files(author)))


run_main(main)
