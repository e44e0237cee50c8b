# Bug: files3-10
"""WD-5, WD-1, DA-3: a daemon commits `mkdir archive; mv photos archive/` as a copy, and then holds a mass deletion.

The receiver's private file also becomes readable by others.
--control moves into a directory that exists.
"""

from mount_driver import *

os.umask(0o022)
root = create_root(has_mounts=True)
# On a shared disk, a rename or a syncfs can wait for other processes' writes.
for name in ("alice", "bob", "relay"):
    mount_tmpfs(root / name, 512)
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
for index in range(250):
    alice.write_file(f"photos/{index}.jpg", f"photo {index}")
if IS_CONTROL:
    alice.write_file("archive/readme.txt", "readme")
sync_devices(alice, bob)
(bob.directory / "photos/0.jpg").chmod(0o600)
sync_devices(bob)
alice.start_daemon()
require_condition(wait_until(lambda: alice.count_events("complete"), COMMAND_TIMEOUT_S), "the daemon did not complete")
with pause_process(alice.daemon):
    (alice.directory / "archive").mkdir(exist_ok=True)
    (alice.directory / "photos").rename(alice.directory / "archive/photos")


def has_settled():
    verdict, kinds = alice.get_status()
    return verdict == "safe" or "mass_deletion" in kinds and "not_held" not in kinds


require_condition(wait_until(has_settled, COMMAND_TIMEOUT_S), f"the daemon did not settle: {alice.get_status()}")
sync_devices(bob)
path = bob.directory / "archive/photos/0.jpg"
actual = (alice.get_status(), len(bob.list_files()), path.exists() and oct(path.stat().st_mode & 0o777))
expected = (("safe", []), len(alice.list_files()), "0o600")
report_result(actual == expected, f"status, file count and mode {expected}", actual)
