# Bug: store3-1
# Requires: rsync
"""RE-1, RE-11: after a relay died inside a pack write, its later backups restore without blocks that it acknowledged since.

RLIMIT_FSIZE kills the relay (SIGXFSZ) at a fixed offset; a SIGKILL leaves the same state. --control kills it while idle.
"""

import os
import resource

from relay_driver import *

root = set_up()
relay = Relay(root)
url, (author,) = create_team(root, relay.url, ["author"])
reader = add_member(root, author, "reader")
author.write_file("first.dat", os.urandom(8_000_000))
author.run("sync")
author.write_file("second.jpg", os.urandom(60_000))
if not IS_CONTROL:
    limit_bytes = max(path.stat().st_size for path in relay.data.rglob("*.pack")) + 8192
    resource.prlimit(relay.process.pid, resource.RLIMIT_CORE, (0, 0))
    resource.prlimit(relay.process.pid, resource.RLIMIT_FSIZE, (limit_bytes, limit_bytes))
    process = author.spawn("sync")
    require(wait_until(lambda: relay.process.poll() is not None, 30), "the relay did not die")
    process.kill()
    process.wait()
relay.stop(signal.SIGKILL)
relay.start()
for index in range(10):
    author.write_file(f"later-{index}.jpg", os.urandom(10_000))
author.run("sync")
require(author.get_verdict()[0] == "safe", "the author is not safe")
relay.stop()
back_up_directory(relay.data, root / "backup")
restore_directory(root / "backup", relay.data)
relay.start("--repair")
reader.run("clone", url, reader.directory, "--timeout", 20, expected=None)
absent = sorted(set(author.get_tree()) - set(reader.get_tree()))
report_result(not absent, "a clone gets all 12 files", f"absent: {absent}")
