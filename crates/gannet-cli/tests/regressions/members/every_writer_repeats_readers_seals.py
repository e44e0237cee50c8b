# Bug: grants8-6
"""A reader removes its tablet, and 20 writers then sync in turn, twice. Each writer seals the reader's epoch to every member again.

The syncs never overlap, so a few repetitions suffice. With --control, a writer removes its tablet.
"""

from membership import *

WRITER_COUNT, MAX_NEW_OPERATION_COUNT = 20, 5

root = set_up()
roles = {"owner": "writer" if IS_CONTROL else "reader", **{f"writer{index}": "writer" for index in range(WRITER_COUNT)}}
_, _, alice, owner, *writers = create_repository(root, Relay(root), roles)
sync_devices(*writers, owner, alice)
tablet = Device(root, "tablet")
owner.run("member", "add", tablet.key, "--role", "reader")
owner.run("member", "remove", tablet.key)
owner.run("sync")
initial_count = owner.get_json("status")["operation_count"]
sync_devices(*writers * 2, owner)
new_count = owner.get_json("status")["operation_count"] - initial_count
report_result(f"at most {MAX_NEW_OPERATION_COUNT} new operations", f"{new_count} new operations", new_count <= MAX_NEW_OPERATION_COUNT)
