# Bug: operator-5
# Variants: --mirror
"""RE-7: a connected daemon uploads a dropped repository's blocks again within seconds, and its status stays safe.

--mirror uses no daemon: two relays name each other, and the repository is dropped on both, as documented.
--control has no open connection.
"""

import os
import sys
import time

from relay_driver import *

root = set_up()
relays = [Relay(root)]
if "--mirror" in sys.argv and not IS_CONTROL:
    relays.append(Relay(root, "mirror", "--mirror", relays[0].url))
    relays[0].stop()
    relays[0].start("--mirror", relays[1].url)
url, (author,) = create_team(root, relays[0].url, ["author"])
for index in range(5):
    author.write_file(f"video-{index}.mp4", os.urandom(2_000_000))
author.run("sync")
if "--mirror" not in sys.argv and not IS_CONTROL:
    author.spawn("daemon")
    require(wait_until(lambda: "connected" in (author.root / "process.log").read_text(), 40), "no daemon connected")
require(wait_until(lambda: all(relay.get_metric("block_bytes") > 10_000_000 for relay in relays), 30), "no upload")
time.sleep(3)

for relay in relays:
    relay.run_command("drop", get_repository_id(url))
    time.sleep(8)
time.sleep(7)

block_bytes = [relay.get_metric("block_bytes") for relay in relays]
report_result(
    not any(block_bytes),
    "block_bytes is 0 on each relay 15 s after `relay drop`",
    f"block_bytes is {block_bytes}; the author's status is {author.get_verdict()}",
)
