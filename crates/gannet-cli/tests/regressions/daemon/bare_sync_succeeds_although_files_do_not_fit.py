# Bug: clients2-13
"""A bare device with a 30 MB disk syncs a repository that has a file of 40 MB.

Expected: `sync` exits 1 and counts the file as pending. --control: the device has a working directory.
"""

from network_driver import *

root = set_up()
relay = Relay(root)
url, (author,) = create_team(root, relay.url, ["author"])
mount_file_system(root / "reader", "-t", "tmpfs", "-o", "size=30m", "tmpfs")
reader = Device(root, "reader")
author.run("member", "add", reader.key)
author.run("sync")
reader.run("clone", url, reader.directory if IS_CONTROL else "--bare")
author.write_file("video.bin", os.urandom(40_000_000))
author.run("sync")
result = reader.run("sync", "--all", "--json", expected=None)
pending_count = json.loads(result.stdout)["files_pending"]
report_result(
    "exit status 1, files_pending 1",
    f"exit status {result.returncode}, files_pending {pending_count}",
    result.returncode != 0 and pending_count == 1,
)
