# Bug: operator2-10
"""RE-7: on a full disk, `relay drop` fails and frees nothing.

--control leaves the disk with free space.
"""

import os

from relay_driver import *

root = set_up()
mount_tmpfs(root / "disk", "30m")
relay = Relay(root / "disk")
url, (author,) = create_team(root, relay.url, ["author"])
author.write_file("video.mp4", os.urandom(9_000_000))
author.run("sync")
if not IS_CONTROL:
    subprocess.run(["dd", "if=/dev/zero", f"of={root}/disk/filler", "bs=4096"], capture_output=True)
    require(shutil.disk_usage(root / "disk").free == 0, "the disk is not full")
result = subprocess.run([BINARY, "relay", "drop", get_repository_id(url), "--data", relay.data], capture_output=True)
report_result(result.returncode == 0 and relay.get_metric("block_bytes") == 0, "the blocks are deleted", describe_result(result))
