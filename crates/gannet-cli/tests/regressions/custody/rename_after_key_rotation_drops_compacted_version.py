# Bug: core2-5
"""On a compacted custodian, a rename after a key rotation leaves the version under the old name with no copy.

No command has a --trust option, and the file is neither overwritten nor deleted. --control leaves out the rotation.
"""

import os
import shutil

from damage_driver import IS_CONTROL, Device, Relay, create_team, get_verdict, report_result, set_up

root = set_up()
relay = Relay(root)
url, (ann,) = create_team(root, relay.url, ["ann"])
content = os.urandom(900_000)
ann.write("old.bin", content)
operation_id = ann.get_json("commit")["operation_ids"][0]
ann.run("sync")
ann.run("compact")
if not IS_CONTROL:
    former_member = Device(root, "former")
    ann.run("member", "add", former_member.key)
    ann.run("member", "remove", former_member.key)
(ann.directory / "old.bin").rename(ann.directory / "new.bin")
sent_bytes = ann.get_json("sync")["bytes_sent"]

relay.stop()
shutil.rmtree(relay.data)
relay.start()
for _ in range(3):
    ann.run("sync", expected=(0, 3))
    result = ann.run("cat", "old.bin", "--at", operation_id, expected=None)
report_result(
    "cat prints the version",
    f"cat exits {result.returncode}, status {get_verdict(ann)}, the rename sent {sent_bytes} bytes",
    result.stdout == content,
)
