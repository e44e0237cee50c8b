# Bug: core-7
"""DA-1, DA-5: a file that did not fit is not fetched after the user frees space.

--control frees the space before the file is announced.
"""

from network_driver import *

root = set_up()
mount_file_system(root / "laptop", "-t", "tmpfs", "-o", "size=200m", "none")
relay = Relay(root)
_, (laptop, office) = create_team(root, relay.url, ["laptop", "office"])
daemon = Daemon(laptop)
require(daemon.wait_for_event("complete", 30), "the daemon did not complete its first sync")
filler = laptop.root / "filler"
run_shell(f"fallocate -l {1 if IS_CONTROL else 180}m {filler}")
office.write_file("chart.tif", content := os.urandom(20_000_000))
office.run("sync")
time.sleep(5)
print("verdict before the space is freed:", laptop.get_verdict())
filler.unlink()
is_fetched = wait_until(lambda: laptop.read_file("chart.tif") == content, 90, 1)
report_result("the connected daemon fetches the file", f"fetched within 90 s: {is_fetched}, verdict {laptop.get_verdict()}", is_fetched)
