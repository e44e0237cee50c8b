# Bug: power-9
# Requires: mkfs.ext4
"""The spare files that let `evict` and `compact` run on a full disk are never fsynced, and never written again (CU-7).

A power loss soon after their creation leaves them empty permanently. With --control, the kernel has written them before it.
"""

import os
import random

from power_disk import IS_CONTROL, Disk, compare_values, create_team, driver, run_main, set_up


def fill_disk(disk):
    with open(disk.path / "filler", "ab", buffering=0) as filler:
        for chunk_bytes in [1 << 20, 4096, 4096]:
            disk.sync_file_system()
            try:
                while True:
                    filler.write(b"x" * chunk_bytes)
            except OSError:
                pass


def main():
    root, rng = set_up(), random.Random(1)
    disk, relay = Disk(root, "disk", 64 << 20), driver.Relay(root)
    author, tablet = driver.Device(root, "author"), driver.Device(disk.path, "tablet")
    create_team(relay.url, [author, tablet])
    author.write("first.bin", rng.randbytes(50_000))
    author.run("sync")
    tablet.run("sync")
    if IS_CONTROL:
        disk.sync_file_system()
    disk.lose_power(commits_journal=True)

    for index in range(5):
        author.write(f"videos/{index}.bin", rng.randbytes(2 << 20))
        author.run("sync")
        tablet.run("sync")
    print("spare files after 5 more syncs:", {path.name: path.stat().st_size for path in tablet.home.glob("spare-*")})
    fill_disk(disk)
    print("free blocks:", os.statvfs(disk.path).f_bavail)
    results = [tablet.run(*arguments, expected=None) for arguments in [["compact"], ["evict", "videos/"]]]
    for result in results:
        print((result.stdout + result.stderr).decode().strip())
    return compare_values("exit statuses of compact and evict", [0, 0], [result.returncode for result in results])


run_main(main)
