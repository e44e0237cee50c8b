# Bug: limits-8
# Variants: --edited-again
"""WD-15: `restore PATH` of a deleted file omits the user's own committed rows once a colleague's concurrent edit is checked out.

It is the history of power6-7, with a sync before the restore. With --control, the restore comes first.
With --edited-again, the colleague saves once more after receiving the deletion.
"""

import random
import sys

from power_disk import IS_CONTROL, compare_values, create_team, driver, read_files, run_main, set_up

OWN_ROW, COLLEAGUE_ROW = b"own,north cliff,17\n", b"colleague,beach,4\n"


def main():
    root, rng = set_up(), random.Random(1)
    relay, author, colleague = driver.Relay(root), driver.Device(root, "author"), driver.Device(root, "colleague")
    create_team(relay.url, [author, colleague])
    table = b"id,site,count\n" + "".join(f"{row},{rng.randbytes(8).hex()},{row * 7}\n" for row in range(400)).encode()
    author.write("nests.csv", table)
    author.run("sync")
    colleague.run("sync")
    colleague.write("nests.csv", table + COLLEAGUE_ROW)
    colleague.run("sync")
    author.write("nests.csv", table + OWN_ROW)
    author.run("commit")
    (author.directory / "nests.csv").unlink()
    author.run("commit" if IS_CONTROL else "sync")
    if "--edited-again" in sys.argv and not IS_CONTROL:
        colleague.run("sync")
        colleague.write("nests.csv", table + COLLEAGUE_ROW + b"colleague,dunes,2\n")
        colleague.run("sync")
        author.run("sync")
    result = author.run("restore", "nests.csv", expected=None)
    print("restore exited", result.returncode, result.stdout + result.stderr)
    for device in (author, colleague, author):
        device.run("sync")
    content = b"".join(read_files(author).values())
    return compare_values("own row and colleague's row are present", [True, True], [OWN_ROW in content, COLLEAGUE_ROW in content])


run_main(main)
