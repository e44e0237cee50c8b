# Bug: store-1
"""RE-7: after a start on a full disk, `relay usage` cannot connect, even once space is freed.

--control frees the space before the start.
"""

from relay_driver import *

root = set_up()
mount_tmpfs(root / "disk", "30m")
relay = Relay(root / "disk")
create_team(root, relay.url, ["author"])
relay.stop()
# An earlier command on the full disk has used the spare file. 0.3.0 wrote no control file.
for name in ["spare-for-commands", "control.json"]:
    (relay.data / name).unlink(missing_ok=True)
filler = root / "disk" / "filler"
subprocess.run(["dd", "if=/dev/zero", f"of={filler}", "bs=4096"], capture_output=True)
require(shutil.disk_usage(root / "disk").free == 0, "the disk is not full")
if IS_CONTROL:
    filler.unlink()
relay.start()
filler.unlink(missing_ok=True)


def run_usage():
    return subprocess.run([BINARY, "relay", "usage", "--data", relay.data], capture_output=True)


report_result(wait_until(lambda: run_usage().returncode == 0, 20), "exit 0", describe_result(run_usage()))
