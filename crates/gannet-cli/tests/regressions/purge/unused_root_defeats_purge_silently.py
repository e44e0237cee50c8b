# Bug: input6-5
# Variants: --late --member
"""A removed device's operation lists a root that none of its changes uses. A purge erases nothing, and nothing says so.

`unused_root.bundle`: mock-writer writes an operation without changes that lists the root of `data.bin`.
With `--late` it arrives after the purge, which status must report until the next purge.
"""

from recorded_team import *

root, alice, bob = create_recorded_team()
recovery, is_late = RecordedDevice(root, "recovery"), "--late" in sys.argv
operation_id = json.loads(alice.run("log", "data.bin", "--json").stdout)["operations"][0]["id"]


def has_incomplete_purge():
    return any(problem["kind"] == "incomplete_purge" for problem in alice.get_json("status")["problems"])


if "--member" not in sys.argv:
    alice.run("member", "remove", "mock-writer")
if not IS_CONTROL:
    (bob if is_late else alice).apply_bundle("unused_root")
if is_late:
    alice.run("purge", "data.bin", "--recovery-home", recovery.home)
    sync_devices(bob, alice, bob)
    if not IS_CONTROL and not has_incomplete_purge():
        report_result("status reports incomplete_purge", "it does not", False)
sync_devices(alice)
alice.run("purge", "data.bin", "--recovery-home", recovery.home)
sync_devices(alice, bob, alice)
outputs = [device.run("cat", "data.bin", "--at", operation_id, expected=None).stdout for device in (alice, bob)]
is_readable, is_incomplete = generate_base_content() in outputs, has_incomplete_purge()
report_result(
    "the content is erased, and the purge is complete",
    f"readable: {is_readable}, incomplete_purge: {is_incomplete}",
    not is_readable and not is_incomplete,
)
