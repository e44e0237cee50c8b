# Bug: operator2-11
"""RE-1, RE-8: a relay with a full disk serves no acknowledged content to a device or mirror that has an operation to push.

--control gives the device nothing to push.
"""

import os

from relay_driver import *

root = set_up()
mount_tmpfs(root / "disk", "40m")
relay = Relay(root / "disk")
url, (author, reader) = create_team(root, relay.url, ["author", "reader"])
reader.run("sync")
content = os.urandom(3_000_000)
author.write_file("map.tif", content)
author.run("sync")
relay.stop()
relay.start()
subprocess.run(["dd", "if=/dev/zero", f"of={root}/disk/filler", "bs=4096"], capture_output=True)
require(shutil.disk_usage(root / "disk").free == 0, "the disk is not full")
if not IS_CONTROL:
    for index in range(5):
        reader.write_file(f"note-{index}.bin", os.urandom(4000))
for _ in range(3):
    result = reader.run("sync", "--timeout", 12, expected=None)
report_result(reader.read_file("map.tif") == content, "the acknowledged file arrives", describe_result(result))
