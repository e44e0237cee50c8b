# Bug: network7-3
# Variants: --subdirectory
"""Sixteen working directories on a file system that does not answer stop a daemon's other repositories, once each receives a change.

The file system is a FUSE mount that no process serves. --control mounts nothing.
--subdirectory has one such repository, receives nothing, and mounts below its working directory.
"""

from network_driver import *

IS_SUBDIRECTORY = "--subdirectory" in sys.argv
root = set_up()
relay = Relay(root)
_, (laptop, office) = create_team(root, relay.url, ["laptop", "office"])
share, names = laptop.root / "share", [f"site{index}" for index in range(1 if IS_SUBDIRECTORY else 16)]
for name in names:
    url = laptop.get_json("init", share / name, "--relay", relay.url)["url"]
    (share / name / "drive").mkdir()
    laptop.run("-C", share / name, "member", "add", office.key)
    laptop.run("-C", share / name, "sync")
    office.run("clone", url, office.root / name)
daemon = Daemon(laptop, "--no-discovery")
Daemon(office, "--no-discovery")


def deliver_file(name):
    laptop.write_file(name, b"observation\n")
    return bool(wait_until(lambda: office.read_file(name), 40))


require(deliver_file("first.txt") and deliver_file("second.txt"), "a file did not arrive before the mount")
if not IS_CONTROL:
    target, descriptor = share / names[0] / "drive" if IS_SUBDIRECTORY else share, os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={descriptor},rootmode=40000,user_id=0,group_id=0".encode()
    require(ctypes.CDLL(None).mount(b"hung", bytes(target), b"fuse", 0, options) == 0, "cannot mount a FUSE file system")
    # Closing the descriptor fails every waiting call, so that the directory can be deleted.
    atexit.register(os.close, descriptor)
    mount_points.append(target)
for name in [] if IS_SUBDIRECTORY else names:
    (office.root / name / "note.txt").write_bytes(b"observation\n")
    office.run("-C", office.root / name, "sync")
# The daemon examines each working directory every 2 s, and waits 1 s for each that does not answer.
time.sleep(10)
is_delivered = deliver_file("third.txt")
report_result("the other repository's file arrives", is_delivered, is_delivered)
