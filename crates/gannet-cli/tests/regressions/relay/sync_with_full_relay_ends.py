# Bug: operator2-11
# Variants: --quota
"""RE-1: a sync whose operations and content a full relay refuses fetches held content, and ends without a timeout.

--quota fills the repository's quota instead of the disk. --control leaves the relay with room.
"""

import os
import sys

from relay_driver import *

root = set_up()
has_quota = "--quota" in sys.argv and not IS_CONTROL
mount_tmpfs(root / "disk", "40m")
relay = Relay(root / "disk")
url, (author, reader) = create_team(root, relay.url, ["author", "reader"])
reader.run("sync")
content = os.urandom(3_000_000)
author.write_file("map.tif", content)
author.run("sync")
relay.stop()
relay.arguments = ["--repository-quota", "2MB"] if has_quota else []
relay.start()
if not (has_quota or IS_CONTROL):
    subprocess.run(["dd", "if=/dev/zero", f"of={root}/disk/filler", "bs=4096"], capture_output=True)
    require(shutil.disk_usage(root / "disk").free == 0, "the disk is not full")
reader.write_file("photo.jpg", os.urandom(2_000_000))
for index in range(5):
    reader.write_file(f"note-{index}.bin", os.urandom(4000))
# The write that first finds the disk full still ends its connection.
for _ in range(2):
    result = reader.run("sync", "--timeout", 90, expected=None)
is_correct = result.returncode == (0 if IS_CONTROL else 3) and b"timeout" not in result.stdout + result.stderr
report_result(is_correct and reader.read_file("map.tif") == content, "the file arrives before the timeout", describe_result(result))
