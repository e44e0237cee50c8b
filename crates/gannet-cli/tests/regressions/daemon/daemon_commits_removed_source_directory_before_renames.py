# Bug: files5-2
"""WD-1, DA-3: files are moved into a new directory, their emptied directory is removed, and other renames continue.

The daemon commits the removed directory alone, so the moved files are deleted on other devices until the renames pause,
and a private file returns readable by others. --control keeps the emptied directory.
"""

from mount_driver import *

FIRST_COUNT, SECOND_COUNT = 15, 60
os.umask(0o022)
root = create_root(has_mounts=True)
# On a shared disk, a rename or a syncfs can wait for other processes' writes.
for name in ("alice", "bob", "relay"):
    mount_tmpfs(root / name, 128)
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
for index in range(FIRST_COUNT):
    alice.write_file(f"card1/a{index}.jpg", f"first {index}")
for index in range(SECOND_COUNT):
    alice.write_file(f"card2/b{index}.jpg", f"second {index}")
sync_devices(alice, bob)
(bob.directory / "card1/a0.jpg").chmod(0o600)
sync_devices(bob)
alice.start_daemon()
require_condition(wait_until(lambda: alice.count_events("complete"), COMMAND_TIMEOUT_S), "the daemon did not complete")
with pause_process(alice.daemon):
    (alice.directory / "sorted").mkdir()
    for index in range(FIRST_COUNT):
        (alice.directory / f"card1/a{index}.jpg").rename(alice.directory / f"sorted/a{index}.jpg")
    if not IS_CONTROL:
        (alice.directory / "card1").rmdir()


def move_second_card():
    for index in range(SECOND_COUNT):
        (alice.directory / f"card2/b{index}.jpg").rename(alice.directory / f"sorted/b{index}.jpg")
        time.sleep(0.15)


mover, file_counts = threading.Thread(target=move_second_card), []
mover.start()
while mover.is_alive():
    sync_devices(bob)
    file_counts.append(len(bob.list_files()))
require_condition(wait_until(lambda: alice.get_status()[0] == "safe", COMMAND_TIMEOUT_S), "the daemon did not settle")
sync_devices(bob)
actual = (min(*file_counts, len(bob.list_files())), oct((bob.directory / "sorted/a0.jpg").stat().st_mode & 0o777))
expected = (FIRST_COUNT + SECOND_COUNT, "0o600")
report_result(actual == expected, f"bob's lowest file count and mode {expected}", actual)
