# Bug: store3-2
# Requires: rsync
"""PU-1: a volume that is restored from a backup from before a purge keeps the purged blocks, if the pack's length is unchanged.

--control also deletes the relay's block index.
"""

import os

from relay_driver import *

root = set_up()
volume = root / "volume"
relay = Relay(root, "relay", "--volume", volume, "--release-grace", "2s")
recovery = Device(root, "recovery")
url, (admin,) = create_team(root, relay.url, ["admin"], "--recovery-key", recovery.key)
for name in ["people.dat", "photo.jpg"]:
    admin.write_file(name, os.urandom(3_000_000))
    admin.run("sync")


def count_nonzero_bytes():
    return sum(len(path.read_bytes().replace(b"\0", b"")) for path in volume.glob("*.pack"))


back_up_directory(volume, root / "backup")
admin.run("purge", "people.dat", "--recovery-home", recovery.home)
admin.run("sync")
require(wait_until(lambda: count_nonzero_bytes() < 3_200_000, 20), "the relay did not apply the purge")
relay.stop()
restore_directory(root / "backup", volume)
for path in relay.data.rglob("blocks.sqlite*") if IS_CONTROL else []:
    path.unlink()
relay.start(*["--repair"] * ("--repair" in sys.argv))
admin.run("sync")
is_erased = wait_until(lambda: count_nonzero_bytes() < 3_200_000, 15)
report_result(is_erased, "the volume has about 3,000,000 bytes", f"{count_nonzero_bytes()} bytes; status {admin.get_verdict()}")
