# Bug: store4-3
"""WD-14: a compacted device refuses `resolve` unless it has free space for the blocks of the version that it discards.

Both versions are verified working files, and the relay holds them. With --control the disk has enough free space.
"""

import os

from relay_driver import *

PATH = "survey.bin"
root = set_up()
mount_tmpfs(root / "bob", "120m")
relay = Relay(root)
url, (alice, bob) = create_team(root, relay.url, ["alice", "bob"])
alice.write_file(PATH, b"first")
alice.run("sync")
bob.run("sync")
alice.write_file(PATH, os.urandom(25_000_000))
bob.write_file(PATH, content := os.urandom(50_000))
alice.run("sync")
bob.run("sync")
bob.run("compact")
require(len(bob.get_tree()) == 2 and bob.read_file(PATH) == content, "Bob lacks his version or the conflict copy")
if not IS_CONTROL:
    status = os.statvfs(bob.root)
    (bob.root / "filler").write_bytes(bytes(status.f_bavail * status.f_frsize - 20_000_000))
resolution, sync_result = bob.run("resolve", PATH, expected=None), bob.run("sync", expected=None)
report_result(
    resolution.returncode == sync_result.returncode == 0 and list(bob.get_tree()) == [PATH] and bob.read_file(PATH) == content,
    "resolve and sync exit 0",
    f"resolve {describe_result(resolution)}; sync {describe_result(sync_result)}",
)
