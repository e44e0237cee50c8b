# Bug: operator-1
# Variants: --corrupt-index
# Requires: rsync
"""RE-11, PU-4: a relay that is restored from the documented backup erases the delta bases of current files.

--control restarts the relay with --repair on its own data directory instead of the restored backup.
--corrupt-index uses no backup: it damages blocks.sqlite and restarts with --repair (RE-12).
"""

import os
import shutil
import sys
import time

from relay_driver import *

root = set_up()
relay = Relay(root)
recovery = Device(root, "recovery")
url, (author,) = create_team(root, relay.url, ["author"], "--recovery-key", recovery.key)
reader = add_member(root, author, "reader")
content = os.urandom(3_000_000)
for _ in range(4):
    content += os.urandom(2000)
    author.write_file("survey.dat", content)
    author.run("sync")
author.run("retention", "set", "--versions", 1)
author.run("release", "approve", "--all", "--recovery-home", recovery.home)
author.run("sync")
require(wait_until(lambda: "applied releases" in relay.read_log(), 30), "the relay applied no release")
require(author.get_verdict()[0] == "safe", f"the author's verdict is {author.get_verdict()}")
shutil.rmtree(author.root)
time.sleep(2)
bytes_before = relay.get_metric("block_bytes")

require(back_up_directory(relay.data, root / "backup") == 0, "rsync failed")
relay.stop()
if IS_CONTROL:
    pass
elif "--corrupt-index" in sys.argv:
    with (relay.data / "blocks.sqlite").open("r+b") as index_file:
        index_file.seek(4096)
        index_file.write(b"\xff" * 4096)
else:
    restore_directory(root / "backup", relay.data)
relay.log_path.unlink()
relay.start("--repair")
wait_until(lambda: "applied releases" in relay.read_log(), 6)

bytes_after = relay.get_metric("block_bytes")
result = reader.run("clone", url, reader.directory, "--timeout", 30, expected=None)
print(*[line for line in relay.read_log().splitlines() if "repaired" in line or "applied" in line], sep="\n")
report_result(
    reader.read_file("survey.dat") == content,
    f"a member clones the current survey.dat; block_bytes stays {bytes_before}",
    f"block_bytes is {bytes_after}; clone {describe_result(result)}",
)
