# Bug: store2-2
"""RE-4: a volume that returns intact has its blocks deleted although the volume that took their refill has failed.

The relay starts once without --repair, and then with it. --control has no refill during the outage.
"""

import os

from relay_driver import *

root = set_up()
for name in "12":
    mount_directory(root / f"disk-{name}", root / f"volume-{name}")
relay = Relay(root, "relay", "--volume", root / "volume-1")
url, (author,) = create_team(root, relay.url, ["author"])
reader = add_member(root, author, "reader")
for index in range(6):
    author.write_file(f"photo-{index}.jpg", os.urandom(500_000))
author.run("sync")
expected_tree = author.get_tree()
if IS_CONTROL:
    author.run("evict", ".", "--trust-relay")
relay.stop()
unmount_directory(root / "volume-1")
relay.arguments += ["--volume", root / "volume-2"]
relay.start()
if not IS_CONTROL:
    author.run("sync")
    author.run("evict", ".", "--trust-relay")
require(not author.get_tree(), "evict kept files")
relay.stop()
unmount_directory(root / "volume-2")
mount_directory(root / "disk-1", root / "volume-1")
relay.start()


def measure_pack_bytes():
    try:
        return sum(path.stat().st_blocks * 512 for path in root.glob("disk-1/*.pack"))
    except FileNotFoundError:
        return 0


wait_until(lambda: measure_pack_bytes() < 3_000_000, 8)
relay.stop()
relay.start("--repair")
reader.run("clone", url, reader.directory, "--timeout", 15, expected=None)
report_result(
    reader.get_tree() == expected_tree,
    "after a start with --repair, a clone gets the 6 files that the returned volume had",
    f"{len(reader.get_tree())} files; the packs of that volume take {measure_pack_bytes()} bytes",
)
