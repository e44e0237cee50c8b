# Bug: files4-5
"""WD-5, DA-3: a daemon commits a loop of `mkdir -p` and `mv` as copies and deletions, and then holds a mass deletion.

No file is deleted. --control creates the directories before the daemon starts.
"""

from mount_driver import *

FILE_COUNT = 600
root = create_root(has_mounts=True)
# On a shared disk, a rename or a syncfs can wait for other processes' writes.
for name in ("alice", "bob", "relay"):
    mount_tmpfs(root / name, 512)
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
for index in range(FILE_COUNT):
    alice.write_file(f"card/{index}.jpg", f"photo {index}")
    if IS_CONTROL:
        (alice.directory / f"sorted/{index // 10}").mkdir(parents=True, exist_ok=True)
sync_devices(alice)
alice.start_daemon()
require_condition(wait_until(lambda: alice.count_events("complete"), COMMAND_TIMEOUT_S), "the daemon did not complete")
for index in range(FILE_COUNT):
    directory = alice.directory / f"sorted/{index // 10}"
    directory.mkdir(parents=True, exist_ok=True)
    (alice.directory / f"card/{index}.jpg").rename(directory / f"{index}.jpg")
    time.sleep(0.005)
wait_until(lambda: alice.get_status()[0] == "safe", COMMAND_TIMEOUT_S)
sync_devices(bob)
actual, expected = (alice.get_status(), len(bob.list_files())), (("safe", []), FILE_COUNT)
report_result(actual == expected, f"status and bob's file count {expected}", actual)
