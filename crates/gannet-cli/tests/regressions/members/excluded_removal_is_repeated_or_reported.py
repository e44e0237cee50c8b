# Bug: access-5
# Variants: --remove --theft
"""MB-11: an admin's removals survive a concurrent lowering of its role. One that arrives after that lowering was synced ends
access and excludes no work. Once that admin is removed and a relay holds that, its further removals are only reported.

--remove removes the admin at once. --theft does so with `--cutoff`, so the status reports each of its removals until a review.
--control: Alice syncs first.
"""

from membership import *

root = set_up()
url, recovery_home, alice, ann, laptop, carol, dave = create_repository(
    root, Relay(root), {"ann": "admin", "laptop": "writer", "carol": "writer", "dave": "writer"}
)
carol.write("survey.txt", b"work of Carol")
sync_devices(carol, alice, ann)
ann.run("member", "remove", "laptop")
sync_devices(ann, *([alice] if IS_CONTROL else []))
is_theft = "--theft" in sys.argv and not IS_CONTROL
if is_theft:
    alice.run("member", "remove", "ann", "--cutoff", "none")
else:
    alice.run("member", *(("remove", "ann") if "--remove" in sys.argv else ("role", "ann", "writer")))
sync_devices(alice)
ann.run("member", "remove", "carol", "--cutoff", "none")
restore_directory(ann.home, root / "former-home")
sync_devices(ann, alice)
is_lowered = not is_theft and "--remove" not in sys.argv
if is_lowered:
    alice.run("member", "remove", "ann")
    sync_devices(alice)
    restore_directory(root / "former-home", ann.home)
ann.run("member", "remove", "dave")
sync_devices(ann, alice)


def list_reported_devices():
    problems = alice.get_json("status")["problems"]
    details = "".join(problem["detail"] for problem in problems if problem["kind"] == "excluded_revocation")
    return [device.root.name for device in (laptop, carol, dave) if device.key[:12] in details]


kept_devices = [laptop] * is_theft + [carol] * (not is_lowered) + [dave]
expected = (
    [device.root.name for device in kept_devices],
    ["writer" if device in kept_devices else None for device in (laptop, carol, dave)],
    [],
    b"work of Carol",
)
actual = (list_reported_devices(), list(map(alice.get_role, (laptop, carol, dave))), list_reported_devices(), alice.read("survey.txt"))
report_result(
    f"reported devices, the roles, reported devices after `member list`, and Carol's file: {expected}", actual, actual == expected
)
