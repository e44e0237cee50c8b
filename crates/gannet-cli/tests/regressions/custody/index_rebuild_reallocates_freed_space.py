# Bug: store2-9
"""CU-4: rebuilding a lost block index allocates the holes of the packs again, and nothing frees them.

--control keeps the index.
"""

import os

from relay_driver import *

root = set_up()
relay = Relay(root)
url, (author,) = create_team(root, relay.url, ["author"])
for _ in range(6):
    author.write_file("survey.dat", os.urandom(2_000_000))
    author.run("sync")
author.run("compact", "--trust-relay")


def measure_pack_bytes():
    return sum(path.stat().st_blocks * 512 for path in author.home.rglob("*.pack"))


require(measure_pack_bytes() < 1_000_000, "compact freed no space")
if not IS_CONTROL:
    for path in author.home.rglob("blocks.sqlite*"):
        path.unlink()
author.run("sync")
author.run("compact", "--trust-relay")
report_result(measure_pack_bytes() < 1_000_000, "the packs take less than 1 MB", f"{measure_pack_bytes()} bytes")
