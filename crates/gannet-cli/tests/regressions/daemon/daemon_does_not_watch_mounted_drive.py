# Bug: files-15
"""DA-3, ST-9: a drive that is mounted below the root while the daemon runs is neither scanned nor watched.

Saves on it wait for the hourly scan, and the daemon prints `complete` without them. --control mounts before the start.
"""

from mount_driver import *

root = create_root(has_mounts=True)
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
(alice.directory / "card").mkdir()
if IS_CONTROL:
    mount_tmpfs(alice.directory / "card", 10)
for device in (alice, bob):
    device.start_daemon()
require_condition(wait_until(lambda: (bob.directory / "card").exists(), 30), "the daemons did not sync within 30 s")
if not IS_CONTROL:
    mount_tmpfs(alice.directory / "card", 10)
time.sleep(3)
event_count = alice.count_events("complete")
alice.write_file("card/readings.csv", "1,2\n")
alice.write_file("notes.txt", "saved after readings.csv")
has_arrived = wait_until(lambda: bob.read_file("card/readings.csv"), 45)
report_result(
    has_arrived,
    "Bob gets card/readings.csv",
    f"Bob has {bob.list_files()}; Alice's daemon printed {alice.count_events('complete') - event_count} further complete events",
)
