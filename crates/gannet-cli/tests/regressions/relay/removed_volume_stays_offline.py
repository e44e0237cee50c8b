# Bug: operator2-9
"""RE-13: `offline_volumes` stays 1 after a failed volume is removed from the command line and its content is refilled.

--control mounts the volume again instead.
"""

import os

from relay_driver import *

root = set_up()
relay = Relay(root, "relay", "--volume", root / "failed")
url, (author,) = create_team(root, relay.url, ["author"])
author.write_file("photo.jpg", os.urandom(500_000))
author.run("sync")
relay.stop()
(root / "failed").rename(root / "unmounted")
relay.arguments = ["--volume", root / "replacement"]
relay.start()
author.run("sync")
require(relay.get_metric("block_bytes") > 500_000, "the author did not refill the relay")
relay.stop()
if IS_CONTROL:
    (root / "unmounted").rename(root / "failed")
relay.start("--repair")
offline_count = relay.get_metric("offline_volumes")
report_result(offline_count == 0, "offline_volumes is 0", offline_count)
