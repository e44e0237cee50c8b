# Bug: access-5
# Variants: --remove --theft
"""MB-11: lowering an admin's role repeats that admin's synced removal, and not one that it writes later.

--remove removes the admin instead. --theft does so with `--cutoff`, so the status reports its removal until a review.
--control: Alice syncs first.
"""

from common import *

root = set_up()
url, recovery_home, alice, ann, laptop, carol = create_repository(
    root, Relay(root), {"ann": "admin", "laptop": "writer", "carol": "writer"}
)
ann.run("member", "remove", "laptop")
sync_devices(ann, *([alice] if IS_CONTROL else []))
is_theft = "--theft" in sys.argv and not IS_CONTROL
if is_theft:
    alice.run("member", "remove", "ann", "--cutoff", "none")
else:
    alice.run("member", *(("remove", "ann") if "--remove" in sys.argv else ("role", "ann", "writer")))
sync_devices(alice)
ann.run("member", "remove", "carol")
sync_devices(ann, alice)


def list_reported_devices():
    problems = alice.get_json("status")["problems"]
    details = "".join(problem["detail"] for problem in problems if problem["kind"] == "excluded_revocation")
    return [device.root.name for device in (laptop, carol) if device.key[:12] in details]


expected = (["laptop", "carol"] if is_theft else ["carol"], "writer" if is_theft else None, "writer", [])
actual = (list_reported_devices(), alice.get_role(laptop), alice.get_role(carol), list_reported_devices())
report_result(f"reported devices, both roles, and reported devices after `member list`: {expected}", actual, actual == expected)
