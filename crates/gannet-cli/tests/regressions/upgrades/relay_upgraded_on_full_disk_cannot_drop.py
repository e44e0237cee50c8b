# Bug: upgrade6-8
# Requires: GANNET_0_3_0
"""RE-7: a relay that is upgraded from 0.3.0 on a full disk starts, but `relay drop` fails and frees nothing.

--control writes the data with the new build.
"""

import os
import random

from relay_driver import *

root = set_up()
mount_tmpfs(root / "disk", "400m")
binary = BINARY if IS_CONTROL else pathlib.Path(os.environ["GANNET_0_3_0"])
relay = Relay(root / "disk", "relay", binary=binary)
relay.log_path = root / "relay.log"
url, (author,) = create_team(root, relay.url, ["author"], binary=binary)
author.write_file("video.mp4", random.Random(1).randbytes(9_000_000))
author.run("sync")
relay.stop()
subprocess.run(["dd", "if=/dev/zero", f"of={root / 'disk/filler'}", "bs=1M"], capture_output=True)
require(shutil.disk_usage(root / "disk").free == 0, "the disk is not full")
relay.binary = BINARY
relay.start()
result = subprocess.run([BINARY, "relay", "drop", get_repository_id(url), "--data", relay.data], capture_output=True)
report_result(result.returncode == 0 and relay.get_metric("block_bytes") == 0, "the blocks are deleted", describe_result(result))
