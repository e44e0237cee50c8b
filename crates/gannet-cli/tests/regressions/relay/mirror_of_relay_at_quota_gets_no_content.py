# Bug: operator2-12
"""RE-8, RE-10: a mirror gets no content from a relay that refuses the mirror's operations for its quota.

Both metrics of "Move to another relay" are 0 meanwhile.

--control raises the old relay's quota before the move.
"""

import os

from relay_driver import *

root = set_up()
old_relay = Relay(root, "old", "--repository-quota", "3500kB")
url, (admin,) = create_team(root, old_relay.url, ["admin"])
admin.write_file("map.tif", os.urandom(3_000_000))
admin.run("sync")
admin.run("evict", "map.tif", "--trust-relay")
for index in range(300):
    admin.write_file(f"notes/{index}.bin", os.urandom(4000))
admin.run("sync", expected=(3,))
expected_bytes = old_relay.get_metric("block_bytes")
if IS_CONTROL:
    old_relay.stop()
    old_relay.arguments = []
    old_relay.start()

# The old relay is unreachable until the admin's operations are on the new one, as if the copy took long.
old_relay.stop()
new_relay = Relay(root, "new", "--mirror", old_relay.url)
admin.run("remote", "announce", new_relay.url, "--all")
admin.run("sync", "--all", "--timeout", 10, expected=(0, 3))
new_relay.stop()
old_relay.start()
new_relay.start()
is_complete = wait_until(lambda: new_relay.get_metric("block_bytes") >= expected_bytes, 30)
names = ["block_bytes", "mirror_connected", "mirror_pending_repositories", "block_queue_bytes"]
report_result(is_complete, f"the new relay gets {expected_bytes} block bytes", {name: new_relay.get_metric(name) for name in names})
