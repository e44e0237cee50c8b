# Bug: operator-2
# Requires: rsync
"""RE-11: restoring the documented backup of a relay deletes every block of a repository whose quota is full.

--control restarts the relay with --repair on its own data directory instead of the restored backup.
"""

import os
import shutil

from relay_driver import *

root = set_up()
relay = Relay(root, "relay", "--repository-quota", "10MB")
url, (author,) = create_team(root, relay.url, ["author"])
reader = add_member(root, author, "reader")
held_files = {}
for index in range(40):
    path, content = f"photo-{index:02}.jpg", os.urandom(500_000)
    author.write_file(path, content)
    if author.run("sync", expected=(0, 1, 3)).returncode != 0:
        break
    held_files[path] = content
require(10 < len(held_files) < 40, f"{len(held_files)} files were held before the quota was reached")
shutil.rmtree(author.root)
bytes_before = relay.get_metric("block_bytes")

require(back_up_directory(relay.data, root / "backup") == 0, "rsync failed")
relay.stop()
if not IS_CONTROL:
    restore_directory(root / "backup", relay.data)
relay.start("--repair")

bytes_after = relay.get_metric("block_bytes")
reader.run("clone", url, reader.directory, "--timeout", 30, expected=None)
intact_count = sum(reader.read_file(path) == content for path, content in held_files.items())
print(*[line for line in relay.read_log().splitlines() if "repaired" in line or "deleted" in line], sep="\n")
report_result(
    intact_count == len(held_files),
    f"a member clones all {len(held_files)} held files; block_bytes stays {bytes_before}",
    f"{intact_count} files; block_bytes is {bytes_after}",
)
