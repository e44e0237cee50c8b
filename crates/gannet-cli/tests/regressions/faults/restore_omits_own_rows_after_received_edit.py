# Bug: power6-7
"""`restore PATH` of a deleted file omits the user's own committed rows if a colleague's edit has arrived but is not checked out (WD-15, WD-13).

docs/files.md: "A deleted file returns with its last content, and merges with edits that others made meanwhile."
An interrupted sync leaves that state; this script uses `sync --no-content`. With --control, the edit arrives after the restore.
"""

import random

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
    author.run(*(["commit"] if IS_CONTROL else ["sync", "--no-content"]))
    (author.directory / "nests.csv").unlink()
    author.run("commit")
    if author.run("restore", "nests.csv", expected=(0, 3)).returncode == 3:
        author.run("sync")
        print(author.run("restore", "nests.csv", expected=None).stdout.decode())
    for device in (author, colleague, author):
        device.run("sync")
    print("verdict:", author.get_json("status")["verdict"])
    content = b"".join(read_files(author).values())
    return compare_values("own row and colleague's row are present", [True, True], [OWN_ROW in content, COLLEAGUE_ROW in content])


run_main(main)
