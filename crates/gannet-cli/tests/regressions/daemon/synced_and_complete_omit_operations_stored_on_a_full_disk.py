# Bug: clients-18
"""ST-8, ST-9: an operation that reached the log while the disk was full is not checked out at the next `complete`.

--control leaves space on the disk, and restarts the relay to cause the reconnection.
"""

from network_driver import *

root = set_up()
mount_file_system(root / "ship" / "home", "-t", "tmpfs", "-o", "size=60m,mode=700", "none")
relay = Relay(root)
_, (ship, office) = create_team(root, relay.url, ["ship", "office"])
daemon = Daemon(ship)
require(daemon.wait_for_event("complete", 30), "the daemon did not complete its first sync")
time.sleep(2.3)
filler = ship.home / "filler"
run_shell(f"touch {filler}" if IS_CONTROL else f"cat /dev/zero > {filler} || true")
office.write_file("forecast.txt", content := os.urandom(300))
office.run("sync")
time.sleep(5)
filler.unlink()
start_time = time.monotonic()
if IS_CONTROL:
    relay.stop()
    relay.start()
is_complete = daemon.wait_for_event("complete", 90, start_time)
daemon.stop()
is_present = ship.read_file("forecast.txt") == content
report_result("`complete`, with the file checked out", f"`complete` printed: {is_complete}, checked out: {is_present}", is_present)
