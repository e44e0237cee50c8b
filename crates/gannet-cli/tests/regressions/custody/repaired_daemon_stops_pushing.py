# Bug: core-3
"""After `verify --repair` beside a running daemon, the daemon commits saves and no longer pushes them.

The relay returns the lost operations as joined segments, so the history's position falls below the one that the
daemon has announced. --control leaves the bit flip out.
"""

from damage_driver import *

root = set_up()
relay = Relay(root)
_, (alice, bob) = create_team(root, relay.url, ["alice", "bob"])
log_path = alice.home / "history" / "history.log"
segment_offset = log_path.stat().st_size
for index in range(60):
    alice.write(f"old-{index}.txt", b"observation %d" % index)
    alice.run("commit")
daemon = Daemon(alice)
require(wait_until(lambda: "complete" in daemon.events, 30), "the daemon did not complete its first sync")
if not IS_CONTROL:
    flip_bit(log_path, segment_offset + 100)
alice.run("verify", "--repair")
require(wait_until(lambda: get_verdict(alice)[0] == "safe", 30), "the repair did not end with the verdict safe")
time.sleep(3)
for index in range(3):
    alice.write(f"new-{index}.txt", b"saved after the repair")
    time.sleep(2)


def count_new_files():
    bob.run("sync")
    return sum(path.startswith("new-") for path in bob.get_tree())


wait_until(lambda: count_new_files() == 3, 45)
report_result(
    "the connected daemon pushes 3 saves", f"{count_new_files()} reached the relay; status {get_verdict(alice)}", count_new_files() == 3
)
