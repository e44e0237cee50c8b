# Bug: limits-7
# Variants: --keep-current --other-path
"""PU-1: after a purge by an admin that lacked a content key, a version stays readable, and `status` and `release list` do not say so.

Ann is added through a peer while Carol starts an epoch, and edits and deletes the file. --control: Ann has the key.
Another purge must erase the version and end the report.
--keep-current: Carol edits twice instead of deleting. --other-path: Ann purges another file, which is complete.
"""

from membership import *

options = ["--keep-current"] * ("--keep-current" in sys.argv)
root = set_up()
url, recovery_home, alice, carol, _ = create_repository(root, Relay(root), {"carol": "admin", "dave": "writer"})
alice.write("people.bin", generate_bytes(1))
alice.write("other.bin", generate_bytes(4))
sync_devices(alice, carol, alice)
ann = Device(root, "ann")
alice.run("member", "add", ann.key, "--role", "admin")
carol.run("member", "remove", "dave")
carol.write("people.bin", generate_bytes(2))
sync_devices(carol)
operation_id = get_head(carol, "people.bin")
if options:
    carol.write("people.bin", generate_bytes(3))
else:
    (carol.directory / "people.bin").unlink()
sync_devices(carol, *[alice, carol, alice] * IS_CONTROL)
server, peer_url = alice.serve()
identifier = url.split("?")[0].split("/")[-1]
ann.run("clone", peer_url if identifier in peer_url else peer_url.replace("?", f"/{identifier}?"), ann.directory)
driver.kill(server)
ann.try_run("sync", url)


def purge_and_sync(path):
    """Returns whether Carol's version is readable, whether the status has incomplete_purge, and the listed operations."""
    ann.run("purge", path, *options, "--recovery-home", recovery_home)
    for device in (alice, ann, carol) * 3:
        device.try_run("sync", url)
    is_readable = any(device.try_run("cat", "people.bin", "--at", operation_id).stdout == generate_bytes(2) for device in (ann, carol))
    problems = [problem["kind"] for problem in ann.get_json("status")["problems"]]
    blockers = [blocker["operation"] for blocker in ann.get_json("release", "list")["purge_blockers"]]
    return is_readable, "incomplete_purge" in problems, blockers


if "--other-path" in sys.argv:
    result = purge_and_sync("other.bin")
    report_result("no incomplete purge", str(result), result == (True, False, []))
is_readable, is_incomplete, blockers = first_result = purge_and_sync("people.bin")
second_result = purge_and_sync("people.bin")
is_reported = is_incomplete and any(blocker.startswith(operation_id) for blocker in blockers)
report_result(
    "Carol's version is erased or reported, and another purge leaves nothing",
    f"(readable, incomplete, blockers): {first_result}, then {second_result}",
    (not is_readable or is_reported) and second_result == (False, False, []),
)
