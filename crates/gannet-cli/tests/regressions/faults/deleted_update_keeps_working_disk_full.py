# Bug: faults8-3
# Variants: --mass-deletion
"""Deleting an unread update frees no space on a full working disk, so every sync fails (WD-17, CU-7).

The link in .gannet/unread stays until the deletion is committed, which needs space for state.sqlite.
The deletion must be committed. The update then stays in a conflict, and waits for space.
With --mass-deletion, 30 updates are deleted, and their space must be free while the deletion awaits confirmation.
With --control, the updates are read before they are deleted.
"""

import atexit
import os
import random
import shutil
import subprocess
import sys

from power_disk import IS_CONTROL, compare_values, create_team, driver, run_main, set_up

MIB = 1 << 20


def main():
    root, rng = set_up(), random.Random(1)
    disk_path = root / "disk"
    disk_path.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=60m,relatime", "tmpfs", disk_path], check=True)
    atexit.register(subprocess.run, ["umount", "--lazy", disk_path])
    relay, author, colleague = driver.Relay(root), driver.Device(root, "author"), driver.Device(root, "colleague")
    author.directory = disk_path / "work"
    create_team(relay.url, [author, colleague])
    is_mass_deletion = "--mass-deletion" in sys.argv
    names = [f"photo{index}.jpg" for index in range(30 if is_mass_deletion else 1)]
    for writer, reader in ((author, colleague), (colleague, author)):
        for name in names:
            writer.write(name, rng.randbytes(MIB))
        writer.run("sync")
        reader.run("sync")
    with open(disk_path / "other.bin", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disk_path).free)
    for name in names:
        if IS_CONTROL:
            (author.directory / name).read_bytes()
        (author.directory / name).unlink()
    for _ in range(3):
        result = author.run("sync", expected=None)
    free_bytes = shutil.disk_usage(disk_path).free
    print(f"sync exited {result.returncode} with {free_bytes} bytes free: {result.stderr.decode()}")
    colleague.run("sync")
    is_committed = result.returncode == 0 if IS_CONTROL else colleague.get_json("status", expected=None)["deletion_conflicts"] == names
    return compare_values("space was freed", True, free_bytes > len(names) * MIB // 2) and (is_mass_deletion or is_committed)


run_main(main)
