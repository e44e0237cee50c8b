# Bug: power-2
# Requires: mkfs.ext4
"""A clone into a fresh copy adopts its files and never fsyncs them (WD-3, WD-7).

After power loss the files are empty, and the next sync commits that as an edit, for every device.
With --control, the kernel has written the copy before the power loss.
"""

import random
import shutil

from power_disk import IS_CONTROL, Disk, compare_values, create_team, driver, read_files, run_main, set_up


def main():
    root, rng = set_up(), random.Random(1)
    disk, relay = Disk(root, "disk"), driver.Relay(root)
    author, newcomer = driver.Device(root, "author"), driver.Device(disk.path, "newcomer")
    url = create_team(relay.url, [author])
    photos = {f"photos/{index:03}.jpg": rng.randbytes(30_000) for index in range(300)}
    for path, content in photos.items():
        author.write(path, content)
    author.write("notes.txt", b"day 1\n")
    author.run("member", "add", newcomer.key)
    author.run("sync")
    disk.sync_file_system()

    shutil.copytree(author.directory, newcomer.directory, ignore=shutil.ignore_patterns(".gannet"))
    author.write("notes.txt", b"day 1\nday 2\n")
    author.run("sync")
    newcomer.run("clone", url, newcomer.directory)
    print("verdict before the power loss:", newcomer.get_json("status")["verdict"])
    if IS_CONTROL:
        disk.sync_file_system()
    disk.lose_power()

    for device in [newcomer, author] * 2:
        print(device.root.name, "sync exited", device.run("sync", expected=None).returncode)
    status, files = author.get_json("status"), read_files(author)
    print("author's verdict:", status["verdict"], "conflicts:", len(status["conflicts"]))
    print("empty files in the author's directory:", sum(not content for content in files.values()))
    return compare_values(
        "intact photos in the author's directory", 300, sum(files.get(path) == content for path, content in photos.items())
    )


run_main(main)
