# Bug: store4-1
"""WD-14, WD-17: after a refused `resolve` of a version that exceeds the disk, every sync exits 1 and no other file arrives.

Bob ends the conflict with `apply`, as docs/files.md advises. The request of `resolve` for the superseded version stays,
and its partial download fills the disk. With --control he runs only `apply`.
"""

import os

from relay_driver import *

PATH = "survey.bin"
root = set_up()
mount_tmpfs(root / "bob", "40m")
relay = Relay(root)
url, (alice, bob) = create_team(root, relay.url, ["alice", "bob"])
alice.write_file(PATH, b"first")
alice.run("sync")
bob.run("sync")
alice.write_file(PATH, os.urandom(45_000_000))
bob.write_file(PATH, os.urandom(50_000))
alice.run("sync")
bob.run("sync", expected=(1,))
if IS_CONTROL or bob.run("resolve", PATH, expected=None).returncode != 0:
    # The large version may have the file's name or that of a copy in the tree.
    (large_path,) = [file["path"] for file in bob.get_json("ls")["files"] if file["size"] == 45_000_000]
    bob.run("apply", stdin=json.dumps({"path": large_path, "delete": True}).encode())
require(not bob.get_json("conflicts")["conflicts"], "the conflict has not ended")
bob.run("sync", expected=None)
alice.write_file("photo.jpg", os.urandom(3_000_000))
alice.run("sync")
results = [bob.run("sync", expected=None) for _ in range(3)]
report_result(
    results[-1].returncode == 0 and bob.read_file("photo.jpg") == alice.read_file("photo.jpg"),
    "exit 0, and photo.jpg arrives",
    f"files {sorted(bob.get_tree())}; {describe_result(results[-1])}",
)
