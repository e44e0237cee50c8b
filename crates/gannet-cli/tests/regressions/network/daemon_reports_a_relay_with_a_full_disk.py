# Bug: clients-5
# Variants: --operations
"""ST-9: a daemon prints `stalled` while the relay's disk is full, and `complete` once it has room.

With --operations, the relay cannot store the operations either, and ends each connection. --control leaves the space.
"""

from network_driver import *

root = set_up()
mount_file_system(root / "disk", "-t", "tmpfs", "-o", "size=100m,mode=700", "none")
relay = Relay(root / "disk")
_, (ship,) = create_team(root, relay.url, ["ship"])
filler = root / "disk" / "filler"
run_shell(f"touch {filler}" if IS_CONTROL else f"cat /dev/zero > {filler} || true")
for index in range(2000 if "--operations" in sys.argv else 0):
    ship.write_file(f"notes/{index}.txt", os.urandom(4000))
ship.write_file("photo.jpg", os.urandom(200_000))
ship.run("commit")
daemon = Daemon(ship)
is_reported = IS_CONTROL or (daemon.wait_for_event("stalled", 90) and not daemon.list_event_times("complete"))
filler.unlink()
is_complete = is_reported and daemon.wait_for_event("complete", 150)
daemon.print_log()
report_result("`stalled`, then `complete`", f"stalled: {is_reported}, complete: {is_complete}", is_reported and is_complete)
