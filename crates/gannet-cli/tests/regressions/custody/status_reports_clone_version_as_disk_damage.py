# Bug: store3-3
"""HI-2, ST-2: `status` reports disk damage on an intact home whose clone has not uploaded a version yet.

--control has another member write the version.
"""

import os

from relay_driver import *

root = set_up()
relay = Relay(root)
url, (alice, clone) = create_team(root, relay.url, ["alice", "clone"])
if not IS_CONTROL:
    restore_directory(alice.home, clone.home)
(root / "survey.bin").write_bytes(os.urandom(50_000))
clone.run("apply", stdin=json.dumps({"path": "survey.bin", "file": str(root / "survey.bin")}).encode() + b"\n")
clone.run("sync", "--no-content", expected=(0, 3))
alice.run("sync", expected=(0, 3))
status = alice.run("status", expected=None).stdout.decode()
report_result("disk damage" not in status, "no report of disk damage", " ".join(status.split()))
