# Bug: operator-3
# Requires: rsync
"""RE-8, RE-10: a relay that was restored from the documented backup gives a mirror none of the restored content.

The metrics of "Move to another relay" report that the move is complete.
--control restarts the old relay with --repair on its own data directory instead of the restored backup.
"""

import os
import shutil
import time

from relay_driver import *

root = set_up()
old_relay = Relay(root, "old")
url, (admin, author) = create_team(root, old_relay.url, ["admin", "author"])
reader = add_member(root, admin, "reader")
admin.run("unpin", "photos/")
admin.run("sync")
files = {f"photos/{index}.jpg": os.urandom(1_500_000) for index in range(5)}
for path, content in files.items():
    author.write_file(path, content)
author.run("sync")
require(author.get_verdict()[0] == "safe", f"the author's verdict is {author.get_verdict()}")
shutil.rmtree(author.root)

require(back_up_directory(old_relay.data, root / "backup") == 0, "rsync failed")
old_relay.stop()
if not IS_CONTROL:
    restore_directory(root / "backup", old_relay.data)
old_relay.start("--repair")

new_relay = Relay(root, "new", "--mirror", old_relay.url)
admin.run("remote", "announce", new_relay.url, "--all")
admin.run("sync", "--all", expected=(0, 3))
old_bytes = old_relay.get_metric("block_bytes")
wait_until(lambda: new_relay.get_metric("block_bytes") >= old_bytes, 40)
time.sleep(1)
metrics = {
    name: new_relay.get_metric(name)
    for name in ["mirror_connected", "mirror_pending_repositories", "mirror_failed_repositories", "block_queue_bytes", "block_bytes"]
}
old_relay.stop()

reader.run("clone", build_repository_url(new_relay.url, get_repository_id(url)), reader.directory, "--timeout", 30, expected=None)
intact_count = sum(reader.read_file(path) == content for path, content in files.items())
report_result(
    intact_count == len(files),
    f"the new relay has the old relay's {old_bytes} block bytes and serves {len(files)} files",
    f"{intact_count} files; the new relay's metrics are {metrics}",
)
