# Bug: limits-8
"""WD-15: `restore PATH` of a file that is present must not undo a conflict's resolution by deleting one of its files.

With --control, the user deletes the conflict copy instead of their own version.
"""

import random

from power_disk import IS_CONTROL, compare_values, create_team, driver, read_files, require_set_up, run_main, set_up


def main():
    root, rng = set_up(), random.Random(1)
    first, own, other = (rng.randbytes(6000) for _ in range(3))
    relay, author, colleague = driver.Relay(root), driver.Device(root, "author"), driver.Device(root, "colleague")
    create_team(relay.url, [author, colleague])
    author.write("map.bin", first)
    author.run("sync")
    colleague.run("sync")
    colleague.write("map.bin", other)
    colleague.run("sync")
    author.write("map.bin", own)
    author.run("sync")
    copy_names = [name for name in read_files(author) if name != "map.bin"]
    require_set_up(len(copy_names) == 1, f"expected one conflict copy, got {copy_names}")
    (author.directory / (copy_names[0] if IS_CONTROL else "map.bin")).unlink()
    author.run("sync")
    author.run("restore", "map.bin")
    author.run("sync")
    return compare_values("only the kept version is present", True, read_files(author) == {"map.bin": own if IS_CONTROL else other})


run_main(main)
