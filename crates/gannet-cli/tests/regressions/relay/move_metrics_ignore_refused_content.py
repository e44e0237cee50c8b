# Bug: operator2-2
"""RE-10: both metrics of step 3 of "Move to another relay" are 0 while the new relay lacks content that it refused.

--control gives the new relay enough quota.
"""

import os

from relay_driver import *

root = set_up()
old_relay = Relay(root, "old")
url, (admin,) = create_team(root, old_relay.url, ["admin"])
for index in range(5):
    admin.write_file(f"{index}.jpg", os.urandom(1_500_000))
admin.run("sync")
expected_bytes = old_relay.get_metric("block_bytes")
new_relay = Relay(root, "new", "--mirror", old_relay.url, "--block-quota", "40MB" if IS_CONTROL else "4MB")
require(
    wait_until(lambda: new_relay.get_metric("block_bytes") >= (expected_bytes if IS_CONTROL else 3_000_000), 30),
    "the mirror stored too little",
)


def is_move_complete():
    return new_relay.get_metric("mirror_pending_repositories") + new_relay.get_metric("block_queue_bytes") == 0


is_reported_complete, actual_bytes = wait_until(is_move_complete, 10), new_relay.get_metric("block_bytes")
report_result(
    not is_reported_complete or actual_bytes >= expected_bytes,
    f"the metrics are 0 only once the new relay has {expected_bytes} block bytes",
    f"both are 0: {is_reported_complete}; block_bytes is {actual_bytes}",
)
