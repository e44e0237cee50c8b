# Bug: operator-7
# Requires: ntfs-3g
"""RE-4, RE-13: a volume whose marker fails with an error other than ENOENT or EIO stops all uploads and the next start.

The volume is a FUSE mount whose server is killed (ENOTCONN). It needs ntfs-3g. --control unmounts the volume instead.
"""

import os
import subprocess
import time

from relay_driver import *

root = set_up()
image, healthy_volume, failing_volume = root / "image", root / "volume-1", root / "volume-2"
subprocess.run(["truncate", "-s", "100M", image], check=True)
subprocess.run(["mkntfs", "-F", "-Q", "-q", image], check=True, capture_output=True)
failing_volume.mkdir()
fuse_server = subprocess.Popen(["ntfs-3g", "-o", "no_detach", image, failing_volume], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
processes.append(fuse_server)
mount_points.append(failing_volume)
require(wait_until(lambda: os.path.ismount(failing_volume), 20), "ntfs-3g did not mount the image")
mount_tmpfs(healthy_volume, "100M")
relay = Relay(root, "relay", "--volume", healthy_volume, "--volume", failing_volume)
url, (author,) = create_team(root, relay.url, ["author"])
for index in range(10):
    author.write_file(f"old-{index}.jpg", os.urandom(100_000))
    author.run("sync")

if IS_CONTROL:
    unmount_directory(failing_volume)
else:
    fuse_server.kill()
time.sleep(7)
author.run("sync", expected=None)
verdict = author.get_verdict()
author.write_file("new.jpg", os.urandom(100_000))
result = [author.run("sync", expected=None) for _ in range(3)][-1]
offline_count = relay.get_metrics().get("offline_volumes", "absent")
relay.stop()
relay.arguments = ["--volume", healthy_volume]
has_started = relay.try_start()
report_result(
    result.returncode == 0 and offline_count == 1 and has_started,
    "sync exits 0, offline_volumes is 1, and the relay starts with the volume removed from its command line",
    f"status before the new file is {verdict}; sync {describe_result(result)}; offline_volumes is {offline_count}; "
    f"started={has_started}: {relay.read_log().splitlines()[-1][-200:]}",
)
