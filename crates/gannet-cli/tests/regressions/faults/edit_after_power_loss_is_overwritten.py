# Bug: power-3
# Requires: mkfs.ext4
"""A commit fsyncs neither its journal nor its records in .gannet/state.sqlite (WD-8, OF-9).

After power loss the records are those from before the commit, so the user's next edits get the wrong base.
With --control, the kernel has written state.sqlite-wal before the power loss.
"""

from power_disk import IS_CONTROL, Disk, compare_values, create_team, driver, read_files, run_main, set_up

TABLE = b"nest,eggs\nA,1\nB,2\nC,3\n"


def main():
    root = set_up()
    disk, relay = Disk(root, "disk"), driver.Relay(root)
    author, colleague = driver.Device(disk.path, "author"), driver.Device(root, "colleague")
    create_team(relay.url, [author, colleague])
    for path, content in {"valve.conf": b"valve=closed\n", "report.txt": b"draft 1\n", "nests.csv": TABLE}.items():
        author.write(path, content)
    author.run("sync")
    disk.sync_file_system()

    for path, content in {
        "valve.conf": b"valve=open\n",
        "report.txt": b"draft 2\n",
        "nests.csv": TABLE + b"D,44\nE,5\n",
        "scratch.txt": b"temporary\n",
    }.items():
        author.write(path, content)
    author.run("sync")
    if IS_CONTROL:
        disk.sync_file_system()
    disk.lose_power()

    expected = {"valve.conf": b"valve=closed\n", "report.txt": b"draft 3\n", "nests.csv": TABLE + b"D,4\n"}
    for path, content in expected.items():
        author.write(path, content)
    (author.directory / "scratch.txt").unlink()
    for device in [author, colleague] * 2:
        device.run("sync", expected=None)
    actual = read_files(author)
    return all(compare_values(path, expected.get(path), actual.get(path)) for path in sorted({*expected, *actual}))


run_main(main)
