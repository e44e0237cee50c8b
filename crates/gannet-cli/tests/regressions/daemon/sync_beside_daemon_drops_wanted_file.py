# Bug: core-15
"""A `sync` beside the daemon overwrites the daemon's wants with those of an older tree.

After its next reconnection the daemon prints `complete`, and does not fetch the file when the relay gets it.
A pause of 0.4 s widens the race. --control leaves the concurrent `sync` out.
"""

import random
import signal

from damage_driver import *

isolate_mounts()
root = set_up()
mount_tmpfs(root / "memory", 1000)
relay = Relay(root / "memory")
_, (alice, bob) = create_team(root / "memory", relay.url, ["alice", "bob"])
for index in range(6000):
    alice.write(f"old/{index}.bin", os.urandom(4200))
converge([alice, bob])
daemon = Daemon(bob)
require(wait_until(lambda: "complete" in daemon.events, 30), "the daemon did not complete its first sync")
start_time = time.monotonic()
bob.run("sync")
sync_duration_s = time.monotonic() - start_time

for index in range(30):
    path = bob.directory / f"new-{index}.bin"
    alice.write(path.name, os.urandom(200_000))
    alice.run("commit")
    command = bob.spawn("id" if IS_CONTROL else "sync")
    time.sleep(random.random() * sync_duration_s)
    command.send_signal(signal.SIGSTOP)
    alice.run("sync", "--no-content")
    time.sleep(0.4)
    command.send_signal(signal.SIGCONT)
    command.wait()
    event_count = len(daemon.events)
    relay.stop()
    relay.start()
    require(wait_until(lambda: "synced" in daemon.events[event_count:], 60), "the daemon did not reconnect")
    time.sleep(0.3)
    alice.run("sync")
    if not wait_until(path.exists, 45) or time.monotonic() > start_time + 90:
        break
report_result(
    "the connected daemon fetches each file that the relay holds",
    f"round {index + 1}: has_file={path.exists()}, events {daemon.events[event_count:]}, status {get_verdict(bob)}",
    path.exists(),
)
