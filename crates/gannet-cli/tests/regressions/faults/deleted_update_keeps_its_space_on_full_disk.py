# Bug: faults8-2
"""Deleting an unread update to make room frees no space, and neither the deletion nor the new file is ever committed (WD-17, CU-7).

The link in .gannet/unread stays until the deletion is committed. That waits for a new file with the same extension,
which waits for space.
The new file must arrive, and the unread update must stay in a conflict.
With --control, the update is read before it is deleted.
"""

import atexit
import os
import random
import shutil
import subprocess

from power_disk import IS_CONTROL, compare_values, create_team, driver, read_files, run_main, set_up

MIB = 1 << 20


def fill_disk(path, free_bytes):
    with open(path, "wb", buffering=0) as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(path).free - free_bytes)


def main():
    root, rng = set_up(), random.Random(1)
    disk_path = root / "disk"
    disk_path.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m,relatime", "tmpfs", disk_path], check=True)
    atexit.register(subprocess.run, ["umount", "--lazy", disk_path])
    relay, author, colleague = driver.Relay(root), driver.Device(disk_path, "author"), driver.Device(root, "colleague")
    create_team(relay.url, [author, colleague])
    author.write("old.tif", rng.randbytes(MIB))
    author.run("sync")
    colleague.run("sync")
    colleague.write("old.tif", rng.randbytes(20 * MIB))
    colleague.run("sync")
    author.run("sync")
    author.write("new.tif", rng.randbytes(10 * MIB))
    fill_disk(disk_path / "other.bin", 8 * MIB)
    if IS_CONTROL:
        (author.directory / "old.tif").read_bytes()
    (author.directory / "old.tif").unlink()
    for _ in range(3):
        result = author.run("sync", expected=None)
        colleague.run("sync")
    print(f"sync exited {result.returncode} with {shutil.disk_usage(disk_path).free // MIB} MiB free: {result.stderr.decode()}")
    conflicts = colleague.get_json("status", expected=None)["deletion_conflicts"]
    is_recorded = compare_values("deletion conflicts", [] if IS_CONTROL else ["old.tif"], conflicts)
    return is_recorded and compare_values(
        "files of the colleague", ["new.tif"] if IS_CONTROL else ["new.tif", "old.tif"], sorted(read_files(colleague))
    )


run_main(main)
