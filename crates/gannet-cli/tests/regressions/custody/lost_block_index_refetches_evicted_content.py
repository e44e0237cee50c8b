# Bug: operator-10
"""HI-5, ST-1: after the block index is lost, an evicted version is reported until the relay confirms it, and is not fetched.

--control keeps the index.
"""

import os
import sys

sys.dont_write_bytecode = True
from relay_driver import *

root = set_up()
relay = Relay(root)
url, (author,) = create_team(root, relay.url, ["author"])
for _ in range(2):
    author.write_file("video.mp4", os.urandom(2_000_000))
    author.run("sync")
author.run("evict", "video.mp4", "--trust-relay")
author.run("sync")  # It writes the report of the eviction.
operation_count = author.get_json("verify")["operation_count"]
for path in [] if IS_CONTROL else author.home.glob("blocks/blocks.sqlite*"):
    path.unlink()

is_reported = IS_CONTROL or author.run("verify", expected=None).returncode == 1
for _ in range(2):
    author.run("sync")
report = author.get_json("verify", expected=None)
actual = (is_reported, report["errors"], report["block_count"], report["operation_count"], author.get_verdict()[0])
expected = (True, [], 0, operation_count, "safe")
report_result(actual == expected, expected, actual)
