# Bug: upgrade6-1
# Variants: --history
# Requires: GANNET_0_3_0
"""CU-7, UP-1: after an upgrade on a full disk, `evict` fails in a working directory of 8,000 files.

Release 0.3.0 and the new build each evict on that disk if they wrote the working directory themselves.

--history: the repository has 15,000 files that are not selected, so only its tree index is large.
--control writes the working directory with the new build.
"""

import os
import random

from relay_driver import *

FILE_COUNT, UNSELECTED_FILE_COUNT = 8_000, 15_000

root = set_up()
mount_tmpfs(root / "author", "200m")
mount_tmpfs(root / "user", "200m")
relay = Relay(root)
binary = BINARY if IS_CONTROL else pathlib.Path(os.environ["GANNET_0_3_0"])
url, (author, user) = create_team(root, relay.url, ["author", "user"], binary=binary)
if "--history" in sys.argv:
    for device in (author, user):
        device.run("unpin", "notes/")
    lines = (json.dumps({"path": f"notes/{index // 100}/{index}.txt", "text": "x"}) + "\n" for index in range(UNSELECTED_FILE_COUNT))
    author.run("apply", stdin="".join(lines).encode())
else:
    for index in range(FILE_COUNT):
        author.write_file(f"notes/site-{index // 100}/observation-{index}.txt", f"observation {index}\n".encode())
author.write_file("video.bin", random.Random(1).randbytes(20_000_000))
author.run("sync")
user.run("sync")
user.run("sync")
require(user.read_file("video.bin") is not None, "video.bin did not arrive")
subprocess.run(["dd", "if=/dev/zero", f"of={user.root / 'filler'}", "bs=64k"], capture_output=True)

user.binary = BINARY
result = user.run("evict", "video.bin", expected=None)
report_result(
    result.returncode == 0 and user.read_file("video.bin") is None,
    "`evict` exits with status 0 and removes video.bin",
    describe_result(result),
)
