# Bug: power6-3
# Variants: --later
# Requires: mkfs.ext4
"""A daemon whose first access time probe meets a full disk stops detecting stale saves of binary files (OF-8, WD-12).

The disk is full for one failed commit. After space is freed, the stale save replaces the colleague's update on every device.
With --later, the save that fills the disk is another one, and the stale save is made when the disk has space again.
With --control, the disk is never full.
"""

import errno
import os
import random
import signal
import subprocess
import sys
import time

from power_disk import IS_CONTROL, Disk, create_team, driver, require_set_up, run_main, set_up

IS_LATER = "--later" in sys.argv


def wait_until(condition, description):
    deadline = time.monotonic() + 120
    while not condition():
        require_set_up(time.monotonic() < deadline, f"timeout while waiting until {description}")
        time.sleep(0.1)


def fill_disk(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    for length in (1 << 20, 4096) * 2:
        try:
            while True:
                os.write(descriptor, bytes(length))
        except OSError as error:
            require_set_up(error.errno == errno.ENOSPC, f"filling {path} failed: {error}")
        os.fsync(descriptor)
    os.close(descriptor)


def main():
    root = set_up()
    disk, relay, rng = Disk(root, "disk", 64 << 20), driver.Relay(root), random.Random(1)
    author, colleague = driver.Device(disk.path, "author"), driver.Device(root, "colleague")
    create_team(relay.url, [author, colleague])
    first, update, save = (rng.randbytes(50_001) for _ in range(3))
    author.write("map.bin", first)
    author.write("other.bin", first[::-1])
    author.run("sync")
    colleague.run("sync")
    colleague.write("map.bin", update)
    colleague.write("other.bin", update[::-1])
    colleague.run("sync")
    author.run("sync")

    log_path = root / "daemon.log"
    with log_path.open("w") as log:
        daemon = driver.spawn(["daemon", "--no-status-page", "--events"], stdout=subprocess.DEVNULL, stderr=log, **author.get_options())
    wait_until(lambda: "complete" in log_path.read_text(), "the daemon has synced")
    daemon.send_signal(signal.SIGSTOP)
    author.write(*(("other.bin", save[::-1]) if IS_LATER else ("map.bin", save)))
    if not IS_CONTROL:
        fill_disk(disk.path / "filler")
    log_length = len(log_path.read_text())
    daemon.send_signal(signal.SIGCONT)
    if not IS_CONTROL:
        wait_until(
            lambda: any(word in log_path.read_text()[log_length:] for word in ("full", "space", "complete")),
            "the daemon has tried to commit",
        )
        (disk.path / "filler").unlink()
    author.write("notes.txt", b"written after the disk has space again\n")

    def has_received(content):
        colleague.run("sync", expected=(0, 3))
        return colleague.has_content(content)

    if IS_LATER:
        wait_until(lambda: has_received(save[::-1]), "the colleague has the first save")
        author.write("map.bin", save)
    wait_until(lambda: has_received(save), "the colleague has the stale save")
    print("colleague's files:", sorted(colleague.get_tree()), "notices:", author.get_json("status")["notices"])
    print(f"colleague's update is kept: expected True, got {colleague.has_content(update)}")
    return colleague.has_content(update)


run_main(main)
