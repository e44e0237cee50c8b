# Bug: unread-1
"""An unread update that a smaller file replaces by a rename keeps its space, so a full disk stays full (WD-17, CU-7).

The link in .gannet/unread stays until the save is committed, which needs space. The update must survive in a conflict.
With --control, the disk is not full.
"""

import atexit
import os
import random
import shutil
import subprocess

from power_disk import IS_CONTROL, compare_values, create_team, driver, run_main, set_up

MIB = 1 << 20


def main():
    root, rng = set_up(), random.Random(1)
    update, save = rng.randbytes(20 * MIB), rng.randbytes(MIB)
    disk_path = root / "disk"
    disk_path.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m,relatime", "tmpfs", disk_path], check=True)
    atexit.register(subprocess.run, ["umount", "--lazy", disk_path])
    relay, author, colleague = driver.Relay(root), driver.Device(disk_path, "author"), driver.Device(root, "colleague")
    create_team(relay.url, [author, colleague])
    author.write("map.tif", rng.randbytes(MIB))
    author.run("sync")
    colleague.run("sync")
    colleague.write("map.tif", update)
    colleague.run("sync")
    author.run("sync")
    author.write("map.new", save)
    if not IS_CONTROL:
        with open(disk_path / "other.bin", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disk_path).free - MIB // 2)
    (author.directory / "map.new").rename(author.directory / "map.tif")
    for _ in range(3):
        result = author.run("sync", expected=None)
        colleague.run("sync")
    print(f"sync exited {result.returncode} with {shutil.disk_usage(disk_path).free // MIB} MiB free: {result.stderr.decode()}")
    actual = [colleague.has_content(content) for content in (save, update)]
    return compare_values("the colleague has the save and the update", [True, True], actual)


run_main(main)
