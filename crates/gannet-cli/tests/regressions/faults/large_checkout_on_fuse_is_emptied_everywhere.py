# Bug: flush-1
# Requires: bindfs mkfs.ext4
"""A checkout of over 32 files relies on syncfs, which the kernel does not pass to a FUSE server (BR-7, WD-7).

After power loss the files are empty under current records, and the next sync commits that for every device.
With --control, the checkout has 30 files, each of which gets its own fsync.
"""

import atexit
import random
import subprocess

from power_disk import IS_CONTROL, Disk, compare_values, create_team, driver, read_files, run_main, set_up


def main():
    root, rng = set_up(), random.Random(1)
    disk, relay = Disk(root, "disk"), driver.Relay(root)
    author, office = driver.Device(root, "author"), driver.Device(root, "office")
    office.directory.mkdir(parents=True, exist_ok=True)
    (disk.path / "share").mkdir()
    mount_command = ["bindfs", disk.path / "share", office.directory]
    subprocess.run(mount_command, check=True)
    atexit.register(subprocess.run, ["umount", "--lazy", office.directory])
    create_team(relay.url, [author, office])
    disk.sync_file_system()

    photos = {f"{index:03}.jpg": rng.randbytes(30_000) for index in range(30 if IS_CONTROL else 40)}
    for path, content in photos.items():
        author.write(path, content)
    author.run("sync")
    office.run("sync")
    disk.shut_down(commits_journal=True)
    subprocess.run(["umount", office.directory], check=True)
    disk.unmount()
    disk.mount()
    subprocess.run(mount_command, check=True)

    for device in [office, author] * 2:
        device.run("sync", expected=None)
    files = read_files(author)
    return compare_values("author's intact photos", len(photos), sum(files.get(path) == content for path, content in photos.items()))


run_main(main)
