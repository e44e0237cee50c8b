# Bug: power6-14
# Requires: mkfs.ext4
"""A completed sync gives a file a new base with the same content, and does not fsync that record (OF-9, HI-1).

After power loss, the user's next edit conflicts with the version that equals what was edited.
With --control, the kernel has written the record before the power loss.
"""

from power_disk import IS_CONTROL, Disk, compare_values, create_team, driver, run_main, set_up


def main():
    root = set_up()
    disk, relay = Disk(root, "disk"), driver.Relay(root)
    author, colleague = driver.Device(disk.path, "author"), driver.Device(root, "colleague")
    create_team(relay.url, [author, colleague])
    author.write("notes.txt", b"first\n")
    author.run("sync")
    colleague.run("sync")
    for content in (b"a mistake\n", b"first\n"):
        colleague.write("notes.txt", content)
        colleague.run("sync")
    disk.sync_file_system()
    author.run("sync")
    if IS_CONTROL:
        disk.sync_file_system()
    disk.lose_power()
    author.write("notes.txt", b"first\nsecond\n")
    author.run("sync")
    return compare_values("files", ["notes.txt"], sorted(author.get_tree()))


run_main(main)
