# Bug: operator2-13
"""RE-12, PU-1: after the data directory is lost, a purge leaves the old packs on the intact volume.

--control loses the volume too.
"""

import os

from relay_driver import *

root = set_up()
volume = root / "volume"
relay, recovery = Relay(root, "relay", "--volume", volume), Device(root, "recovery")
url, (admin,) = create_team(root, relay.url, ["admin"], "--recovery-key", recovery.key)
admin.write_file("people.bin", os.urandom(3_000_000))
admin.run("sync")
relay.stop()
for directory in [relay.data, volume] if IS_CONTROL else [relay.data]:
    shutil.rmtree(directory)
if not relay.try_start():
    # A correct relay may demand a repair for packs that its index lacks.
    relay.start("--repair")
admin.run("sync")


def measure_packs():
    """Returns the allocated bytes of the packs in `volume`."""
    usage = subprocess.run(["du", "--summarize", "--block-size=1", volume], capture_output=True, text=True)
    return int(usage.stdout.split()[0])


refilled_bytes = measure_packs()
admin.run("purge", "people.bin", "--recovery-home", recovery.home)
admin.run("sync")
require(wait_until(lambda: relay.get_metric("block_bytes") == 0, 20), "the relay did not apply the purge")
report_result(
    wait_until(lambda: measure_packs() < 500_000, 20),
    "the purge empties the volume",
    f"{refilled_bytes} bytes after the refill of 3 MB, and {measure_packs()} after the purge",
)
