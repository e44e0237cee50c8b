# Bug: store2-8
"""HI-5, ST-2: after a compacted device loses its block index, one relay's answer makes earlier versions `lost` although the other relay was not asked.

The device then downloads all those versions. --control removes the relay that lacks them.
"""

import os

from relay_driver import *

root = set_up()
holder, other = Relay(root, "holder"), Relay(root, "other")
url, (author,) = create_team(root, holder.url, ["author"])
author.run("remote", "add", "--name", "other", other.url)
author.run("sync")
other.stop()
for _ in range(6):
    author.write_file("survey.dat", os.urandom(2_000_000))
    author.run("sync")
author.run("compact", "--trust-relay")
holder.stop(signal.SIGKILL)
for path in author.home.rglob("blocks.sqlite*"):
    path.unlink()
other.start()
if IS_CONTROL:
    author.run("remote", "remove", "other")
author.run("sync", "--timeout", 10, expected=None)
_, kinds = author.get_verdict()
holder.start()
sync = author.run("sync", expected=None)
report_result(
    "lost" not in kinds,
    "nothing is `lost` before the holding relay has answered",
    f"problems {kinds}; the next sync: {describe_result(sync)}",
)
