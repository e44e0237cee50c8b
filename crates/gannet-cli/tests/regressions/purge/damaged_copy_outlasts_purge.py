# Bug: store3-5
"""PU-1: a copy of a block with one flipped bit stays on the relay after a purge, if its replacement is in another pack.

--control flips no bit.
"""

import os

from relay_driver import *

root = set_up()
volumes = [root / "volume-1", root / "volume-2"]
mount_tmpfs(volumes[0], "300m")
mount_tmpfs(volumes[1], "900m")
relay = Relay(root, "relay", "--volume", volumes[0], "--release-grace", "2s")
recovery = Device(root, "recovery")
url, (admin,) = create_team(root, relay.url, ["admin"], "--recovery-key", recovery.key)
admin.write_file("people.dat", os.urandom(50_000))
admin.run("sync")
(pack,) = volumes[0].glob("*.pack")
ciphertext = pack.read_bytes()[1000:20_000]
admin.write_file("photo.jpg", os.urandom(50_000))
admin.run("sync")
relay.stop()
if not IS_CONTROL:
    with pack.open("r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, 30_000)[0] ^ 1]), 30_000)
relay.arguments += ["--volume", volumes[1]]
relay.start("--repair")
admin.run("sync")
relay.stop()
relay.start()
admin.run("purge", "people.dat", "--recovery-home", recovery.home)
admin.run("sync")
require(wait_until(lambda: relay.get_metric("block_bytes") < 60_000, 20), "the relay did not apply the purge")


def list_copies():
    return [path.parent.name for volume in volumes for path in volume.glob("*.pack") if ciphertext in path.read_bytes()]


report_result(
    wait_until(lambda: not list_copies(), 15), "no pack has the purged ciphertext", f"copies in {list_copies()}; {admin.get_verdict()}"
)
