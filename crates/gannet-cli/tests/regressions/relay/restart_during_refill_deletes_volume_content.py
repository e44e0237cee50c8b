# Bug: store2-3
"""RE-12: a restart right after the history is refilled deletes the intact volume's blocks of a repository whose quota is full.

The trigger is a stop within the collector's poll interval, so it makes several attempts. --control waits 3 s before the stop.
"""

import os
import time

from relay_driver import *

ATTEMPT_COUNT = 1 if IS_CONTROL else 6

root = set_up()
volume = root / "volume"
relay = Relay(root, "relay", "--volume", volume)
url, (author,) = create_team(root, relay.url, ["author"])
reader = add_member(root, author, "reader")
for index in range(6):
    author.write_file(f"photo-{index}.jpg", os.urandom(500_000))
author.run("sync")
# Padding varies, so the quota follows the stored bytes. What it leaves is less than one file.
relay.stop()
relay.arguments += ["--repository-quota", sum(path.stat().st_size for path in volume.glob("*.pack")) + 10_000]
relay.start()
expected_tree = author.get_tree()
author.run("evict", ".", "--trust-relay")
require(not author.get_tree(), "evict kept files")


def measure_pack_bytes():
    return sum(path.stat().st_blocks * 512 for path in volume.glob("*.pack"))


for _ in range(ATTEMPT_COUNT):
    relay.stop()
    shutil.rmtree(relay.data)
    relay.start()
    author.run("sync", "--timeout", 15, expected=None)
    time.sleep(3 if IS_CONTROL else 0)
    relay.stop()
    relay.start()
    if measure_pack_bytes() < 3_000_000:
        break
relay.stop()
relay.start("--repair")
author.run("sync", "--timeout", 15, expected=None)
reader.run("clone", url, reader.directory, "--timeout", 15, expected=None)
report_result(
    reader.get_tree() == expected_tree,
    "a clone gets the 6 files that the intact volume had",
    f"{len(reader.get_tree())} files; the packs take {measure_pack_bytes()} bytes",
)
