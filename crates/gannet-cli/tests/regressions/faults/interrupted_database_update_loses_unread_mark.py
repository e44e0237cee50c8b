# Bug: power6-16
# Variants: --read --wal
# Requires: strace
"""A sync is killed right after it has updated a database in place. A stale copy then replaces that unread update (OF-8).

The copy has too few of the earlier rows for its content to show its base. With --control, the sync is not killed.
With --read, an application reads the update before the recovery, so the copy must count as an ordinary edit.
With --wal, the database is in WAL mode, and the kill precedes the checkpoint.
"""

import contextlib
import os
import shutil
import sqlite3
import sys
import time

from power_disk import IS_CONTROL, compare_values, create_team, driver, read_files, require_set_up, run_main, set_up

IS_READ, IS_WAL = "--read" in sys.argv, "--wal" in sys.argv


def run_script(path, script):
    with contextlib.closing(sqlite3.connect(path)) as connection:
        connection.executescript(script)


def main():
    root = set_up()
    relay, author, colleague = driver.Relay(root), driver.Device(root, "author"), driver.Device(root, "colleague")
    create_team(relay.url, [author, colleague])
    path, copy_path = author.directory / "nests.sqlite", root / "copy.sqlite"
    run_script(path, "CREATE TABLE nests (id INTEGER PRIMARY KEY, site); INSERT INTO nests VALUES (1, 'a'), (2, 'b'), (3, 'c'), (4, 'd')")
    if IS_WAL:
        run_script(path, "PRAGMA journal_mode = WAL")
    shutil.copy(path, copy_path)
    author.run("sync")
    colleague.run("sync")
    run_script(colleague.directory / path.name, "INSERT INTO nests VALUES (5, 'north cliff')")
    colleague.run("sync")
    traced_path, call = (path, "pwrite64") if IS_WAL else (author.directory / ".gannet/staging", "/^rename")
    tracer = ["strace", "-f", "-o", "/dev/null", "-P", traced_path, "-e", f"inject={call}:signal=KILL"]
    author.run("sync", prefix=[] if IS_CONTROL else tracer, expected=(0,) if IS_CONTROL else (-9,))
    with open(
        f"{path}-wal" if IS_WAL and not IS_CONTROL else path, "rb", opener=lambda name, flags: os.open(name, flags | os.O_NOATIME)
    ) as file:
        require_set_up(b"north cliff" in file.read(), "the kill preceded the update")
    if IS_READ:
        # File times advance in clock ticks of up to 10 ms.
        time.sleep(0.1)
        run_script(path, "SELECT * FROM nests")
    author.run("sync")
    run_script(copy_path, "DELETE FROM nests; INSERT INTO nests VALUES (10, 'south beach')")
    shutil.copy(copy_path, author.directory / "nests.new")
    (author.directory / "nests.new").rename(path)
    author.run("sync")
    colleague.run("sync")
    content = b"".join(read_files(colleague).values())
    return compare_values("both rows are present", [not IS_READ, True], [b"north cliff" in content, b"south beach" in content])


run_main(main)
