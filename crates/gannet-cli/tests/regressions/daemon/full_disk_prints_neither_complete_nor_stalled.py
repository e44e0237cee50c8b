# Bug: daemon2-6
"""A daemon whose disk is full when a call starts prints neither `complete` nor `stalled`.

docs/daemon.md names a full disk as a cause of `stalled`, on which a script ends a call.
--control leaves the disk free.
"""

from network_driver import *

TIMEOUT_S = 40
root = set_up()
relay = Relay(root)
mount_file_system(root / "bob", "-t", "tmpfs", "-o", "size=24m", "tmpfs")
_, (alice, bob) = create_team(root, relay.url, ["alice", "bob"])
for index in range(50):
    alice.write_file(f"note{index}.bin", os.urandom(4000))
alice.run("sync")
relay.stop()
daemon = Daemon(bob)
require(wait_until(lambda: any("cannot reach" in line for _, line in daemon.lines), 15), "the daemon did not start")
if not IS_CONTROL:
    with contextlib.suppress(OSError), open(bob.root / "filler", "wb", buffering=0) as filler:
        while True:
            filler.write(bytes(4096))
relay.start()
require(daemon.wait_for_event("first_answer", 15), "the daemon did not connect")
has_ended = wait_until(lambda: daemon.list_event_times("complete") or daemon.list_event_times("stalled"), TIMEOUT_S)
report_result(f"`complete` or `stalled` within {TIMEOUT_S} s", [line for _, line in daemon.lines if '"event"' in line], has_ended)
