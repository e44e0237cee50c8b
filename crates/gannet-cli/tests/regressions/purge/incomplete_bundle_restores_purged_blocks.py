# Bug: operator2-8
"""PU-1: an old bundle that lacks its last part puts purged blocks back, and no sync erases or reports them.

--control applies every part.
"""

import os

from relay_driver import *

root = set_up()
relay, recovery = Relay(root), Device(root, "recovery")
url, (admin, member) = create_team(root, relay.url, ["admin", "member"], "--recovery-key", recovery.key)
admin.write_file("people.bin", os.urandom(5_000_000))
admin.run("sync")
part_count = admin.get_json("bundle", "create", root / "old.bundle", "--part-size", "2MB")["part_count"]
admin.run("purge", "people.bin", "--recovery-home", recovery.home)
admin.run("sync")
member.run("sync")
if not IS_CONTROL:
    (root / f"old.bundle.{part_count}").unlink()
member.run("bundle", "apply", root / "old.bundle", expected=(0, 3))
for _ in range(2):
    member.run("sync")
block_count, verdict = member.get_json("verify")["block_count"], member.get_verdict()
report_result(
    block_count == 0 or "incomplete_purge" in verdict[1],
    "0 blocks, or the problem incomplete_purge",
    f"{block_count} blocks, with the verdict {verdict}",
)
