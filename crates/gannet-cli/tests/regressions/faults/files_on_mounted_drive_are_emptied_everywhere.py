# Bug: power-4
# Requires: mkfs.ext4
"""A commit of over 32 files calls syncfs on the root only, so files on a drive below the root stay unflushed (BR-2, WD-7).

After power loss they are empty, and the next sync commits that over the saved versions, for every device.
With --control, the commit has 30 files, each of which gets its own fsync.
"""

import random

from power_disk import IS_CONTROL, Disk, compare_values, create_team, driver, read_files, run_main, set_up


def main():
    root, rng = set_up(), random.Random(1)
    disk, relay = Disk(root, "disk"), driver.Relay(root)
    author, colleague = driver.Device(disk.path, "author"), driver.Device(root, "colleague")
    create_team(relay.url, [author, colleague])
    card = Disk(root, "card")
    card.unmount()
    card.path = author.directory / "card"
    card.path.mkdir()
    card.mount()
    colleague.write("notes.txt", b"an unrelated file\n")
    colleague.run("sync")

    photos = {f"card/{index:03}.jpg": rng.randbytes(30_000) for index in range(30 if IS_CONTROL else 40)}
    for path, content in photos.items():
        author.write(path, content)
    author.run("sync")
    print("verdict before the power loss:", author.get_json("status")["verdict"])
    card.shut_down(commits_journal=True)
    card.unmount()
    disk.lose_power(commits_journal=True)
    card.mount()

    for device in [colleague, author] * 2 + [colleague]:
        device.run("sync", expected=None)
    files = read_files(colleague)
    print("colleague's verdict:", colleague.get_json("status")["verdict"], "empty files:", sum(not content for content in files.values()))
    return compare_values("colleague's intact photos", len(photos), sum(files.get(path) == content for path, content in photos.items()))


run_main(main)
