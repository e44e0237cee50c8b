# Bug: faults3-5
# Requires: mkfs.ext4 fallocate
"""On a nearly full disk, a stale save of a merged CSV file drops a colleague's row on every device (OF-8).

The editor's buffer holds an earlier merge, which the commit cannot compute again for lack of temporary space.
With --control the disk has free space, and the row is kept.
"""

import os
import random
import subprocess

from power_disk import IS_CONTROL, Disk, compare_values, create_team, driver, read_files, run_main, set_up

PATH = "nests.csv"


def format_record(tag):
    return f"{tag},new,{random.Random(tag).randbytes(100).hex()}\n".encode()


def sync_devices(*devices):
    for device in devices:
        device.run("sync")


def main():
    root = set_up()
    disk, relay = Disk(root, "disk", 128 << 20), driver.Relay(root)
    devices = alice, bob, carol = driver.Device(root, "alice"), driver.Device(disk.path, "bob"), driver.Device(root, "carol")
    create_team(relay.url, devices)
    table = b"tag,stage,note\n" + b"".join(format_record(f"row{index}") for index in range(5000))
    alice.write(PATH, table)
    sync_devices(*devices)
    for device in devices:
        device.write(PATH, table + format_record(device.root.name))
    sync_devices(alice, bob)
    buffer = read_files(bob)[PATH]
    sync_devices(carol, bob)
    # Another program, such as an indexer, reads the update, so its access time is no evidence.
    driver.require(b"carol," in read_files(bob)[PATH], "Bob did not receive Carol's row")

    # The reserve is 5% of the disk. The rest holds the commit, but not the temporary files of a merge.
    space, filler = os.statvfs(disk.path), disk.path / "filler"
    free_bytes = space.f_blocks * space.f_frsize // 20 + 2_500_000
    if not IS_CONTROL:
        subprocess.run(["fallocate", "-l", str(space.f_bavail * space.f_frsize - free_bytes), filler], check=True)
    bob.write(PATH, buffer.replace(b"row7,new", b"row7,old") + format_record("second"))
    print(bob.run("commit", expected=None).stderr.decode())
    filler.unlink(missing_ok=True)
    sync_devices(bob, carol)
    content = b"".join(read_files(carol).values())
    return compare_values(
        "Carol has her row and Bob's edits", [True] * 3, [text in content for text in (b"carol,", b"second,", b"row7,old")]
    )


run_main(main)
