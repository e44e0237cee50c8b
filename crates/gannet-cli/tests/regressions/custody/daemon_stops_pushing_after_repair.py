# Bug: core-3
"""DA-1, DA-2: after `verify --repair` has refetched a damaged history, the running daemon commits but does not push.

--control restarts the daemon after the repair.
"""

from network_driver import *

root = set_up()
relay = Relay(root)
_, (laptop, office) = create_team(root, relay.url, ["laptop", "office"])
for index in range(60):
    laptop.write_file(f"old-{index}.txt", os.urandom(100))
    laptop.run("commit")
daemon, _ = Daemon(laptop), Daemon(office)
require(wait_until(lambda: len(office.get_tree()) == 60, 30), "the first files did not arrive")
time.sleep(3)
log_path = laptop.home / "history" / "history.log"
with open(log_path, "r+b") as log:
    log.seek(log_path.stat().st_size // 4)
    log.write(bytes(512))
laptop.run("verify", "--repair")
if IS_CONTROL:
    daemon.stop()
    daemon = Daemon(laptop)
time.sleep(5)
for index in range(5):
    laptop.write_file(f"new-{index}.txt", b"observation\n")
    time.sleep(1)
is_delivered = wait_until(lambda: len(office.get_tree()) == 65, 60, 1)
report_result(
    "the 5 new files reach the office", f"{len(office.get_tree()) - 60} arrived within 60 s, verdict {laptop.get_verdict()}", is_delivered
)
