# Bug: access-20
"""PU-6, WD-5, CU-1: `purge DIRECTORY --keep-current` commits a mass deletion that waits for confirmation, and erases those
current files everywhere. Its `--dry-run` names none of them, and it prints "Deleted 0 files".

--control: no file is missing on the admin's device.
"""

from membership import *

root = set_up()
relay = Relay(root)
url, recovery_home, alice, bob = create_repository(root, relay, {"bob": "writer"})
contents = {f"photos/{index}.bin": generate_bytes(index, 9000) for index in range(29)}
for path, content in contents.items():
    bob.write(path, content)
bob.write("photos/index.bin", generate_bytes(100))
sync_devices(bob)
bob.write("photos/index.bin", generate_bytes(101))
sync_devices(bob, alice)
operation = get_head(bob, "photos/index.bin")
if not IS_CONTROL:
    for path in contents:
        (alice.directory / path).unlink()
    require(b"not recorded as deleted" in alice.try_run("sync").stderr, "the deletion does not wait for confirmation")
arguments = ("purge", "photos", "--keep-current", "--recovery-home", recovery_home)
preview = alice.try_run(*arguments, "--dry-run").stdout.decode().strip()
output = alice.try_run(*arguments).stdout.decode().strip()
sync_devices(alice, bob, alice)
lost_paths = [
    path
    for path, content in contents.items()
    if all(device.try_run("cat", path, "--at", operation).stdout != content and not device.has_content(content) for device in (bob, alice))
]
report_result(
    "all 29 current photos stay readable",
    f"{len(lost_paths)} are erased on every device; dry run: {preview!r}; purge: {output!r}",
    not lost_paths,
)
