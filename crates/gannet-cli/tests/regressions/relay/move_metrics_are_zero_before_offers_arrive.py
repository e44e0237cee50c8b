# Bug: operator2-2
"""RE-10: on a slow link, both metrics of step 3 of "Move to another relay" are 0 for a round trip between the exchange
and its offers, while the new relay lacks the content. The minute that the manual asks for outlasts this.

--control adds no delay.
"""

import os
import time

from driver import replace_port, start_delay_proxy
from relay_driver import *

RTT_S, SAMPLE_INTERVAL_S, MAX_FALSE_SAMPLE_COUNT = 3, 0.1, 10
root = set_up()
old_relay = Relay(root, "old")
url, (admin,) = create_team(root, old_relay.url, ["admin"])
for index in range(5):
    admin.write_file(f"{index}.jpg", os.urandom(1_500_000))
admin.run("sync")
expected_bytes = old_relay.get_metric("block_bytes")
proxy_port = start_delay_proxy(old_relay.port, 0 if IS_CONTROL else RTT_S)
new_relay = Relay(root, "new", "--mirror", replace_port(old_relay.url, proxy_port))
false_sample_count, deadline = 0, time.monotonic() + 120
while false_sample_count <= MAX_FALSE_SAMPLE_COUNT:
    require(time.monotonic() < deadline, "the mirror did not finish within 120 s")
    is_reported_complete = new_relay.get_metric("mirror_pending_repositories") + new_relay.get_metric("block_queue_bytes") == 0
    actual_bytes = new_relay.get_metric("block_bytes")
    if actual_bytes >= expected_bytes:
        break
    # Blocks that have arrived and are being written are not counted.
    false_sample_count += is_reported_complete and actual_bytes < expected_bytes / 10
    time.sleep(SAMPLE_INTERVAL_S)
report_result(
    false_sample_count <= MAX_FALSE_SAMPLE_COUNT,
    f"the metrics are 0 only once the new relay has {expected_bytes} block bytes",
    f"both were 0 in {false_sample_count} samples; block_bytes is {actual_bytes}",
)
