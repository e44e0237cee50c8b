# Bug: check11-1
"""A compacted device resolves a conflict and overwrites that file. `verify` must not report the held version as lost (HI-5, ST-5).

With --control, the file is not overwritten.
"""

import random

from power_disk import IS_CONTROL, create_team, driver, require_set_up, run_main, set_up


def main():
    root, rng = set_up(), random.Random(1)
    relay = driver.Relay(root)
    author, colleague = driver.Device(root, "author"), driver.Device(root, "colleague")
    create_team(relay.url, [author, colleague])
    author.write("plan.bin", b"0")
    author.run("sync")
    colleague.run("sync")
    author.run("compact")
    colleague.write("plan.bin", rng.randbytes(300_000))
    colleague.run("sync")
    content = rng.randbytes(20_000)
    author.write("plan.bin", content)
    author.run("sync")
    colleague.run("sync")
    author.run("compact")
    (conflict_copy,) = author.directory.glob("*.conflict-*")
    conflict_copy.unlink()
    for device in (author, colleague, author):
        device.run("sync")
    require_set_up(colleague.has_content(content), "the colleague lacks the resolved version")
    author.run("compact")
    if not IS_CONTROL:
        author.write("plan.bin", b"short")
    result = author.run("verify", expected=(0, 1))
    print(f"expected status 0 of verify, got {result.returncode}: {result.stdout.decode()}")
    return result.returncode == 0


run_main(main)
