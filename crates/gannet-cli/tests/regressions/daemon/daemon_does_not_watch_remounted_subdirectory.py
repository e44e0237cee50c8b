# Bug: files-15
"""DA-3, DA-4: after a drive below the root is unmounted and mounted again, the daemon commits no save on it.

--control leaves the drive mounted.
"""

from network_driver import *

root = set_up()
relay = Relay(root)
_, (laptop, office) = create_team(root, relay.url, ["laptop", "office"])
image, mount_point = root / "card.img", laptop.directory / "card"
run_shell(f"truncate -s 30M {image}; mkfs.ext4 -q {image}")
mount_file_system(mount_point, "-o", "loop", image)
laptop.write_file("card/first.txt", b"first\n")
Daemon(laptop), Daemon(office)
require(wait_until(lambda: office.read_file("card/first.txt"), 30), "the first file did not arrive")
time.sleep(3)
if not IS_CONTROL:
    run_shell(f"umount {mount_point}")
    time.sleep(4)
    mount_file_system(mount_point, "-o", "loop", image)
time.sleep(10)
laptop.write_file("card/second.txt", b"second\n")
is_delivered = bool(wait_until(lambda: office.read_file("card/second.txt"), 60))
report_result(
    "a save 10 s after the mount is committed within 5 s",
    f"delivered within 60 s: {is_delivered}, verdict {laptop.get_verdict()}",
    is_delivered,
)
