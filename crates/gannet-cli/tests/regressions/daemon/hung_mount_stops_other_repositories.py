# Bug: network-8
"""A working directory whose file system stops answering keeps the daemon from committing in any other repository.

The file system is a FUSE mount that no process serves. --control mounts nothing.
"""

from network_driver import *

root = set_up()
relay = Relay(root)
_, (laptop, office) = create_team(root, relay.url, ["laptop", "office"])
share = laptop.root / "share"
laptop.run("init", share, "--relay", relay.url)
Daemon(laptop, "--no-discovery"), Daemon(office, "--no-discovery")


def deliver_file(name):
    laptop.write_file(name, b"observation\n")
    return bool(wait_until(lambda: office.read_file(name), 60))


require(deliver_file("first.txt") and deliver_file("second.txt"), "a file did not arrive before the mount")
if not IS_CONTROL:
    descriptor = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={descriptor},rootmode=40000,user_id=0,group_id=0".encode()
    require(ctypes.CDLL(None).mount(b"hung", bytes(share), b"fuse", 0, options) == 0, "cannot mount a FUSE file system")
    # Closing the descriptor fails every waiting call, so that the directory can be deleted.
    atexit.register(os.close, descriptor)
    mount_points.append(share)
# The daemon examines each working directory every 2 s.
time.sleep(5)
if not deliver_file("third.txt"):
    report_result("the other repository's file arrives", "it did not", False)
if not IS_CONTROL:
    atexit.unregister(os.close)
    os.close(descriptor)
    run_shell(f"umount -l {share}")
(share / "note.txt").write_bytes(b"observation\n")
is_committed = bool(wait_until(lambda: b"note.txt" in laptop.run("-C", share, "ls").stdout, 90, 0.5))
report_result("the directory is committed again after the unmount", is_committed, is_committed)
