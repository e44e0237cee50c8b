# Bug: purge-1
# Requires: rsync GANNET_0_4_0
"""PU-1, RE-11: after a restore from a backup with packs that the relay no longer has, purged blocks are indexed and never erased.

The packs that the purge emptied are deleted, so the refreshed backup keeps them, as it does with sealed packs.

--control refreshes the backup with rsync --delete.
"""

import os

from relay_driver import *

root = set_up()
volumes = [root / "volume-1", root / "volume-2"]
relay = Relay(root, "relay", "--volume", volumes[0], "--release-grace", "8s", binary=os.environ["GANNET_0_4_0"])
recovery = Device(root, "recovery")
url, (admin,) = create_team(root, relay.url, ["admin"], "--recovery-key", recovery.key)
admin.write_file("photo.jpg", os.urandom(100_000))
admin.run("sync")
kept_bytes = relay.get_metric("block_bytes")
relay.stop()
relay.arguments += ["--volume", volumes[1]]
relay.start()
for index in range(16):
    admin.write_file(f"people/{index:02}.dat", os.urandom(3_000_000))
    admin.run("sync")


def back_up_relay():
    for path in [relay.data, *volumes]:
        back_up_directory(path, root / "backup" / path.name, *["--delete"] * IS_CONTROL)


def measure_pack_bytes():
    try:
        return sum(path.stat().st_blocks * 512 for volume in volumes for path in volume.glob("*.pack"))
    except FileNotFoundError:
        return 1 << 30


back_up_relay()
admin.run("purge", "people", "--recovery-home", recovery.home)
admin.run("sync")
require(wait_until(lambda: measure_pack_bytes() < 200_000, 60), "the relay did not apply the purge")
relay.stop()
for path in volumes[1].glob("*.pack"):
    path.unlink()
back_up_relay()
for path in [relay.data, *volumes]:
    restore_directory(root / "backup" / path.name, path)
relay.binary = BINARY
relay.start("--repair")
admin.run("sync")
is_erased = wait_until(lambda: relay.get_metric("block_bytes") == kept_bytes, 60)
report_result(is_erased, f"block_bytes returns to {kept_bytes}", f"block_bytes is {relay.get_metric('block_bytes')}")
