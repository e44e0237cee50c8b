# Bug: power-12
# Requires: mkfs.ext4
"""`compact` drops the blocks of working files that are not on disk yet (CU-1, CU-4).

After power loss and the loss of the relay, no copy is left, although no --trust option was given.
With --control, the commit has 30 files, each of which it flushes.
"""

import random
import shutil

from power_disk import IS_CONTROL, Disk, compare_values, create_team, driver, run_main, set_up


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
    operation_id = author.get_json("log", "card/000.jpg")["operations"][0]["id"]
    print(author.run("compact").stdout.decode().strip())
    card.shut_down(commits_journal=True)
    card.unmount()
    disk.lose_power(commits_journal=True)
    card.mount()
    relay.stop()
    shutil.rmtree(relay.data)
    relay.start()

    for _ in range(2):
        author.run("sync", expected=None)
    print("verdict:", author.get_json("status")["verdict"], "verify exited", author.run("verify", expected=None).returncode)
    author.run("restore", "card", "--at", operation_id, expected=None)
    author.run("sync", expected=None)
    readable_count = sum(author.run("cat", path, "--at", operation_id, expected=None).stdout == content for path, content in photos.items())
    return compare_values("readable saved versions", len(photos), readable_count)


run_main(main)
