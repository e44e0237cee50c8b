# Bug: store4-6
# Variants: --read-only
# Requires: rsync
"""PU-1: a volume from a backup from before a purge keeps the purged blocks, if it is mounted after the relay's start.

A device then requests a block that the backup lacks. With --read-only the volume is mounted read-only for one start.
With --control it is mounted, writable, before the start.
"""

import os

from relay_driver import *

root = set_up()
volume = root / "volume"
relay = Relay(root, "relay", "--volume", volume, "--release-grace", "2s")
recovery = Device(root, "recovery")
url, (admin,) = create_team(root, relay.url, ["admin"], "--recovery-key", recovery.key)
member = add_member(root, admin, "member")
for name in ["people.dat", "photo.jpg"]:
    admin.write_file(name, os.urandom(3_000_000))
    admin.run("sync")


def count_nonzero_bytes():
    return sum(len(path.read_bytes().replace(b"\0", b"")) for path in volume.glob("*.pack"))


back_up_directory(volume, root / "backup")
admin.write_file("later.dat", os.urandom(50_000))
admin.run("sync")
admin.run("purge", "people.dat", "--recovery-home", recovery.home)
admin.run("sync")
require(wait_until(lambda: count_nonzero_bytes() < 3_300_000, 20), "the relay did not apply the purge")
relay.stop()
shutil.rmtree(volume)
volume.mkdir()
if IS_CONTROL:
    mount_directory(root / "backup", volume)
    relay.start()
elif "--read-only" in sys.argv:
    mount_directory(root / "backup", volume)
    subprocess.run(["mount", "-o", "remount,bind,ro", volume], check=True)
    relay.start()
    relay.stop()
    subprocess.run(["mount", "-o", "remount,bind,rw", volume], check=True)
    relay.start()
else:
    relay.start()
    mount_directory(root / "backup", volume)
require(wait_until(lambda: relay.get_metric("offline_volumes") == 0, 20), "the volume stays offline")
member.run("clone", url, member.directory, expected=(0, 3))
admin.run("sync")
relay.stop()
relay.start()
admin.run("sync")
is_erased = wait_until(lambda: count_nonzero_bytes() < 3_300_000, 15)
report_result(is_erased, "the volume has about 3,050,000 bytes", f"{count_nonzero_bytes()} bytes; status {admin.get_verdict()}")
