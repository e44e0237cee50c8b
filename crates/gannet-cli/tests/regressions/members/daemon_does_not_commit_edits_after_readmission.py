# Bug: clients-16
"""DA-1, ST-9: a file that was saved while the device was removed stays uncommitted after it is added again.

The daemon prints `complete` all the same. --control runs `gannet sync` in place of waiting for the daemon.
"""

from network_driver import *

root = set_up()
relay = Relay(root)
_, (admin, laptop) = create_team(root, relay.url, ["admin", "laptop"])
daemon, _ = Daemon(laptop), Daemon(admin)
require(daemon.wait_for_event("complete", 30), "the daemon did not complete its first sync")
admin.run("member", "remove", laptop.key)
time.sleep(3)
laptop.write_file("note.txt", b"observation\n")
time.sleep(3)
start_time = time.monotonic()
admin.run("member", "add", laptop.key)
require(daemon.wait_for_event("synced", 60, start_time), "the daemon did not sync after the readmission")
if IS_CONTROL:
    laptop.run("sync")
is_delivered = bool(wait_until(lambda: admin.read_file("note.txt"), 60))
report_result(
    "the file is committed again and delivered, as by `gannet sync`",
    f"delivered within 60 s: {is_delivered}, `complete` printed: {daemon.wait_for_event('complete', 0, start_time)}, "
    f"verdict {laptop.get_verdict()}",
    is_delivered,
)
