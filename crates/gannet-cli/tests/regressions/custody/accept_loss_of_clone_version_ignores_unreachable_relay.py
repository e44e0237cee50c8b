# Bug: operator2-7
"""HI-5: `verify --repair --accept-loss` accepts the loss of a clone's version although the relay that holds it has not answered.

--control leaves that relay running.
"""

import os

from relay_driver import *

root = set_up()
holder, other = Relay(root, "holder"), Relay(root, "other")
_, (alice, clone) = create_team(root, holder.url, ["alice", "clone"])
alice.write_file("notes.bin", os.urandom(50_000))
alice.run("sync")
shutil.rmtree(clone.home)
shutil.copytree(alice.home, clone.home)
(root / "survey.bin").write_bytes(os.urandom(50_000))
clone.run("apply", stdin=json.dumps({"path": "survey.bin", "file": str(root / "survey.bin")}).encode() + b"\n")
clone.run("sync", expected=(0, 3))
alice.run("sync", "--no-content", expected=(0, 3))
alice.run("remote", "add", other.url)
if not IS_CONTROL:
    holder.stop()
result = alice.run("verify", "--repair", "--accept-loss", expected=None)
report_result(
    b"accepted the loss" not in result.stdout and (result.returncode == 0) == IS_CONTROL,
    "no loss is accepted until every remote has answered",
    describe_result(result),
)
