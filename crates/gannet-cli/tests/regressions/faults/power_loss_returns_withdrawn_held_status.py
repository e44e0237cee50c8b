# Bug: power6-15
# Variants: --killed
# Requires: mkfs.ext4 strace
"""A sync finds that the relay has lost saved work and cannot take it again. After power loss, `status` says `safe` (ST-1, ST-4).

The relay is restored from a backup, with a full quota. With --control, the kernel has written the index before the power loss.
With --killed, that sync is killed at its fsync of the index, and only `status` runs before the power loss.
"""

import shutil
import sys

from power_disk import IS_CONTROL, Disk, create_team, driver, require_set_up, run_main, set_up


def main():
    root = set_up()
    disk, relay = Disk(root, "disk"), driver.Relay(root)
    author = driver.Device(disk.path, "author")
    create_team(relay.url, [author])
    relay.stop()
    shutil.copytree(relay.data, root / "backup")
    relay.start()
    author.write("notes.txt", b"field notes\n")
    author.run("sync")
    disk.sync_file_system()

    relay.stop()
    driver.restore_directory(root / "backup", relay.data)
    relay.extra_arguments = ("--repository-quota", "1")
    relay.start()
    prefix = []
    if "--killed" in sys.argv:
        (wal_path,) = author.home.rglob("history.sqlite-wal")
        prefix = ["strace", "-f", "-o", root / "calls", "-P", wal_path, "-e", "trace=fdatasync", "-e", "inject=fdatasync:signal=KILL"]
    result = author.run("sync", "--timeout", 10, expected=None, prefix=prefix)
    require_set_up(not prefix or "killed by SIGKILL" in (root / "calls").read_text(), "the sync was not killed")
    verdict = author.get_json("status")["verdict"]
    require_set_up(result.returncode != 0 and verdict != "safe", f"sync exited {result.returncode} with the verdict {verdict}")
    if IS_CONTROL:
        disk.sync_file_system()
    disk.lose_power()
    actual = author.get_json("status")["verdict"]
    print(f"verdict after the power loss: expected {verdict}, got {actual}")
    return actual != "safe"


run_main(main)
