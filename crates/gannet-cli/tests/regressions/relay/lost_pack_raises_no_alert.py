# Bug: operator2-18
"""RE-13: a relay that loses a pack changes none of the values that docs/relay.md says to alert on.

--control damages one block instead, which the scrub finds.
"""

import os

from relay_driver import *

root = set_up()
relay = Relay(root)
url, (author,) = create_team(root, relay.url, ["author"])
author.write_file("photo.jpg", os.urandom(3_000_000))
author.run("sync")
stored_bytes = relay.get_metric("block_bytes")
relay.stop()
pack = max(relay.data.rglob("*.pack"), key=lambda path: path.stat().st_size)
if IS_CONTROL:
    with pack.open("r+b") as file:
        file.seek(pack.stat().st_size // 2)
        file.write(bytes(16))
else:
    pack.unlink()
relay.start()
require(wait_until(lambda: relay.get_metric("block_bytes") < stored_bytes, 30), "the relay did not notice the loss")
names = ["offline_volumes", "write_errors_total", "refused_files_total", "damaged_blocks_total"]
has_alert = wait_until(lambda: any(relay.get_metric(name) for name in names), 8)
report_result(
    has_alert,
    f"one of {names} rises",
    f"none; block_bytes fell from {stored_bytes} to {relay.get_metric('block_bytes')}" if not has_alert else "one has risen",
)
