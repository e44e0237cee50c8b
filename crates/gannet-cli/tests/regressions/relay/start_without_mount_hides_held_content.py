# Bug: operator-20
"""RE-4, RE-13: a relay that starts before a volume is mounted stores content in the mount point, which the mount then hides.

--control mounts the volume before the start.
"""

import os
import time

from relay_driver import *

root = set_up()
for name in "12":
    mount_directory(root / f"disk-{name}", root / f"volume-{name}")
relay = Relay(root, "relay", "--volume", root / "volume-1", "--volume", root / "volume-2")
url, (author,) = create_team(root, relay.url, ["author"])
reader = add_member(root, author, "reader")
relay.stop()
if not IS_CONTROL:
    unmount_directory(root / "volume-2")
if not relay.try_start():
    report_result(True, "no loss", "the relay refused to start")
for index in range(20):
    author.write_file(f"photo-{index:02}.jpg", os.urandom(50_000))
    author.run("sync")
require(author.get_verdict()[0] == "safe", f"the author's verdict is {author.get_verdict()}")
if not IS_CONTROL:
    mount_directory(root / "disk-2", root / "volume-2")
time.sleep(6)
relay.stop()
relay.start("--repair")

reader.run("clone", url, reader.directory, "--timeout", 30, expected=None)
file_count, offline_count = len(reader.get_tree()), relay.get_metric("offline_volumes")
report_result(
    (file_count, offline_count) == (20, 0),
    "with every disk mounted, a clone gets 20 files and offline_volumes is 0",
    f"{file_count} files; offline_volumes is {offline_count}",
)
