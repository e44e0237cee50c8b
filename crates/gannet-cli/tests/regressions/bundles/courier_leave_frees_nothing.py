# Bug: operator-15
"""CU-8, SI-3: `gannet leave` on a courier deletes none of the carried blocks, although the relay holds them all.

--control uses a bare member instead of a courier.
"""

import os

from relay_driver import *

root = set_up()
relay = Relay(root)
url, (author,) = create_team(root, relay.url, ["author"])
courier = Device(root, "courier")
author.run("member" if IS_CONTROL else "courier", "add", courier.key)
author.write_file("video.mp4", os.urandom(10_000_000))
author.run("sync")
courier.run("clone", "--bare", url)
courier.run("sync", "--all")
count_before = courier.get_json("verify")["block_count"]
require(count_before > 0, "the courier fetched no block")

result = courier.run("leave", "--trust-relay", "--repository", get_repository_id(url))

count_after = courier.get_json("verify")["block_count"]
report_result(count_after == 0, f"leave deletes the {count_before} blocks", f"{count_after} blocks remain; leave {describe_result(result)}")
