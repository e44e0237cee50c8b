# Bug: operator-19
"""RE-4, ST-2: after a volume returns intact, the relay denies that it holds the files on it, also after --repair.

--control has no outage.
"""

import os
import time

from relay_driver import *

root = set_up()
mount_directory(root / "disk", root / "volume")
relay = Relay(root, "relay", "--volume", root / "volume")
url, (author,) = create_team(root, relay.url, ["author"])
reader = add_member(root, author, "reader")
for index in range(5):
    author.write_file(f"videos/{index}.mp4", os.urandom(1_500_000))
author.run("sync")
author.run("evict", "videos/", "--trust-relay")
if not IS_CONTROL:
    unmount_directory(root / "volume")
    time.sleep(11)
    mount_directory(root / "disk", root / "volume")
    time.sleep(11)
relay.stop()
relay.start("--repair")
time.sleep(6)

for _ in range(3):
    author.run("sync", expected=None)
verdict = author.get_verdict()
reader.run("clone", url, reader.directory, "--timeout", 30, expected=None)
report_result(
    verdict[0] == "safe",
    "the author's status is safe, since the relay has every block",
    f"its status is {verdict}, while a clone from the relay gets {len(reader.get_tree())} of 5 files",
)
