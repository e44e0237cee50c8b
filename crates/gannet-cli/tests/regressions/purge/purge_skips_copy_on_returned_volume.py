# Bug: operator-11
"""PU-1: blocks that were refilled during a volume's outage stay on that volume after a later purge, and --repair indexes them.

--control has no outage.
"""

import os
import time

from relay_driver import *

root = set_up()
for name in "12":
    mount_directory(root / f"disk-{name}", root / f"volume-{name}")
relay = Relay(root, "relay", "--volume", root / "volume-1", "--volume", root / "volume-2", "--release-grace", "8s")
recovery = Device(root, "recovery")
url, (admin,) = create_team(root, relay.url, ["admin"], "--recovery-key", recovery.key)
for index in range(12):
    admin.write_file(f"people/{index:02}.dat", os.urandom(1_000_000))
    admin.run("sync")
if not IS_CONTROL:
    unmount_directory(root / "volume-2")
    time.sleep(6)
    admin.run("sync")
    mount_directory(root / "disk-2", root / "volume-2")
    time.sleep(6)


def measure_pack_bytes():
    return sum(path.stat().st_blocks * 512 for path in root.glob("disk-*/*.pack"))


admin.run("purge", "people", "--recovery-home", recovery.home)
admin.run("sync")
require(wait_until(lambda: relay.get_metric("block_bytes") == 0, 20), "the relay did not apply the purge")
time.sleep(6)
pack_bytes = measure_pack_bytes()
relay.stop()
relay.start("--repair")
wait_until(lambda: relay.get_metric("block_bytes") == 0, 10)
block_bytes = relay.get_metric("block_bytes")
report_result(
    pack_bytes < 100_000 and block_bytes == 0,
    "the packs are empty after the purge",
    f"the packs take {pack_bytes} bytes, and block_bytes is {block_bytes} after a restart with --repair",
)
