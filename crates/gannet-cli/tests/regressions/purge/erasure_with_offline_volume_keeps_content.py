# Bug: operator-8
# Variants: --drop
"""PU-1, RE-7: a purge that a relay applies while a volume is unmounted is never completed, and nothing reports it.

--drop uses `relay drop` instead of a purge. --control mounts the volume again before the erasure.
"""

import os
import sys
import time

from relay_driver import *

root = set_up()
for name in "12":
    mount_directory(root / f"disk-{name}", root / f"volume-{name}")
relay = Relay(root, "relay", "--volume", root / "volume-1", "--volume", root / "volume-2", "--release-grace", "8s")
recovery = Device(root, "recovery")
url, (admin, author) = create_team(root, relay.url, ["admin", "author"], "--recovery-key", recovery.key)
admin.run("unpin", "people/")
for index in range(12):
    author.write_file(f"people/{index:02}.dat", os.urandom(3_000_000))
    author.run("sync")
admin.run("sync")
bytes_before = relay.get_metric("block_bytes")


def set_volume_mounted(is_mounted):
    if is_mounted:
        mount_directory(root / "disk-2", root / "volume-2")
    else:
        unmount_directory(root / "volume-2")
    require(relay.get_metric("offline_volumes") == (not is_mounted), "offline_volumes did not change")


set_volume_mounted(False)
time.sleep(6)
if IS_CONTROL:
    set_volume_mounted(True)
if "--drop" in sys.argv:
    relay.run_command("drop", get_repository_id(url))
else:
    admin.run("purge", "people", "--recovery-home", recovery.home)
    admin.run("sync")
    wait_until(lambda: "applied releases" in relay.read_log(), 15)
time.sleep(2)
if not IS_CONTROL:
    set_volume_mounted(True)
wait_until(lambda: relay.get_metric("block_bytes") == 0, 15)
relay.stop()
relay.start("--repair")
wait_until(lambda: relay.get_metric("block_bytes") == 0, 15)

bytes_after = relay.get_metric("block_bytes")
report_result(
    bytes_after == 0,
    f"block_bytes falls from {bytes_before} to 0 once the volume is mounted again",
    f"block_bytes is {bytes_after} after a restart with --repair; the admin's status is {admin.get_verdict()}",
)
