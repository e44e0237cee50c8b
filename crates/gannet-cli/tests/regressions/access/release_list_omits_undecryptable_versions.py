# Bug: limits-7
"""PU-1: after a purge by an admin that lacked a content key, a version stays readable, and `status` and `release list` do not say so.

Ann is added through a peer while Carol starts an epoch, and edits and deletes the file. --control: Ann has the key.
"""

from common import *

root = set_up()
url, recovery_home, alice, carol, _ = create_repository(root, Relay(root), {"carol": "admin", "dave": "writer"})
alice.write("people.bin", generate_bytes(1))
sync_devices(alice, carol, alice)
ann = Device(root, "ann")
alice.run("member", "add", ann.key, "--role", "admin")
carol.run("member", "remove", "dave")
carol.write("people.bin", generate_bytes(2))
sync_devices(carol)
operation_id = get_head(carol, "people.bin")
(carol.directory / "people.bin").unlink()
sync_devices(carol, *[alice, carol, alice] * IS_CONTROL)
server, peer_url = alice.serve()
identifier = url.split("?")[0].split("/")[-1]
ann.run("clone", peer_url if identifier in peer_url else peer_url.replace("?", f"/{identifier}?"), ann.directory)
harness.kill(server)
ann.try_run("sync", url)
ann.run("purge", "people.bin", "--recovery-home", recovery_home)
for device in (alice, ann, carol) * 3:
    device.try_run("sync", url)
is_readable = any(device.try_run("cat", "people.bin", "--at", operation_id).stdout == generate_bytes(2) for device in (ann, carol))
problems = [problem["kind"] for problem in ann.get_json("status")["problems"]]
print(ann.run("release", "list").stdout.decode())
report_result(
    "Carol's version is erased, or the status has incomplete_purge",
    f"readable: {is_readable}, problems {problems}",
    not is_readable or "incomplete_purge" in problems,
)
