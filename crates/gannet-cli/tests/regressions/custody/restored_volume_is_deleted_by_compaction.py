# Bug: store2-1
# Requires: rsync GANNET_0_4_0
"""RE/HI-4: a volume that is restored from a backup older than a pack's rewrite loses its intact blocks at the next start.

Only 0.4.0 rewrites a pack under its name. The upgraded relay starts once without --repair, and then with it. --control takes the backup after the purge.
"""

import os

from relay_driver import *

root = set_up()
volume, backup = root / "volume", root / "backup"
relay = Relay(root, "relay", "--volume", volume, "--release-grace", "8s", binary=os.environ["GANNET_0_4_0"])
recovery = Device(root, "recovery")
url, (admin,) = create_team(root, relay.url, ["admin"], "--recovery-key", recovery.key)
reader = add_member(root, admin, "reader")
admin.write_file("people.dat", os.urandom(15_000))
admin.run("sync")
for index in range(20):
    admin.write_file(f"photo-{index}.jpg", os.urandom(6_000))
admin.run("sync")


def measure_pack_bytes():
    try:
        return sum(path.stat().st_size for path in volume.glob("*.pack"))
    except FileNotFoundError:
        return initial_bytes


initial_bytes = measure_pack_bytes()
if not IS_CONTROL:
    back_up_directory(volume, backup)
admin.run("purge", "people.dat", "--recovery-home", recovery.home)
admin.run("sync")
require(wait_until(lambda: measure_pack_bytes() < initial_bytes - 10_000, 20), "the relay did not rewrite the pack")
if IS_CONTROL:
    back_up_directory(volume, backup)
relay.stop()
restore_directory(backup, volume)
relay.binary = BINARY
relay.start()
wait_until(lambda: measure_pack_bytes() < 100_000, 15)
relay.stop()
pack_bytes = measure_pack_bytes()
relay.start("--repair")
reader.run("clone", url, reader.directory, "--timeout", 15, expected=None)
file_count = len(reader.get_tree())
report_result(
    reader.get_tree() == admin.get_tree(),
    "after a start with --repair, a clone gets the 20 files that the restored volume had",
    f"{file_count} files; the first start left {pack_bytes} bytes of packs",
)
