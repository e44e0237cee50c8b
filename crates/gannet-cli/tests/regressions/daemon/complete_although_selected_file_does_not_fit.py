# Bug: clients2-14
"""A daemon with a 30 MB disk receives the operation of a selected file of 40 MB.

Expected: no event `complete` while the file is not checked out. --control: the file has 1 MB.
"""

from network_driver import *

root = set_up()
relay = Relay(root)
mount_file_system(root / "reader", "-t", "tmpfs", "-o", "size=30m", "tmpfs")
_, (author, reader) = create_team(root, relay.url, ["author", "reader"])
author.write_file("video.bin", os.urandom(1_000_000 if IS_CONTROL else 40_000_000))
author.run("sync")
daemon = Daemon(reader)
require(daemon.wait_for_event("synced", 20), "the daemon did not sync")
is_complete = daemon.wait_for_event("complete", 10)
has_file = (reader.directory / "video.bin").exists()
report_result(
    "`complete` only with the file",
    f"complete: {is_complete}, file present: {has_file}, status {reader.get_verdict()}",
    has_file or not is_complete,
)
