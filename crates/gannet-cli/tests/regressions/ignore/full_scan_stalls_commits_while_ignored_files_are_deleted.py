# Bug: files-14
"""DA-3: a pending full scan holds back every save for up to 10 minutes while a program keeps deleting an ignored file.

`gannet pin` requests the scan here; the hourly scan and "Sync now" do the same. --control deletes no file.
"""

from network_driver import *

root = set_up()
relay = Relay(root)
_, (laptop, office) = create_team(root, relay.url, ["laptop", "office"])
laptop.write_file(".gannetignore", b"scratch/\n")
daemon, _ = Daemon(laptop), Daemon(office)
require(daemon.wait_for_event("complete", 30), "the daemon did not complete its first sync")


def cycle_lock_file():
    for _ in range(400):
        laptop.write_file("scratch/instrument.lck", b"")
        os.unlink(laptop.directory / "scratch/instrument.lck")
        time.sleep(0.3)


if not IS_CONTROL:
    threading.Thread(target=cycle_lock_file, daemon=True).start()
laptop.write_file("first.txt", b"first\n")
require(wait_until(lambda: office.read_file("first.txt"), 30), "the save before the scan did not arrive")
laptop.run("pin", "first.txt")
time.sleep(2)
laptop.write_file("second.txt", b"second\n")
is_delivered = bool(wait_until(lambda: office.read_file("second.txt"), 60))
report_result(
    "a closed file is committed within 5 s", f"delivered within 60 s: {is_delivered}, verdict {laptop.get_verdict()}", is_delivered
)
