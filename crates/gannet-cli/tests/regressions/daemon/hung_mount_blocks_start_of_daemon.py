# Bug: network-9
"""A daemon that starts while one working directory's file system does not answer commits in no repository.

The file system is a FUSE mount that no process serves. --control mounts nothing.
"""

from network_driver import *

root = set_up()
relay = Relay(root)
_, (laptop, office) = create_team(root, relay.url, ["laptop", "office"])
share = laptop.root / "share"
laptop.run("init", share, "--relay", relay.url)
if not IS_CONTROL:
    descriptor = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={descriptor},rootmode=40000,user_id=0,group_id=0".encode()
    require(ctypes.CDLL(None).mount(b"hung", bytes(share), b"fuse", 0, options) == 0, "cannot mount a FUSE file system")
    # Closing the descriptor fails every waiting call, so that the directory can be deleted.
    atexit.register(os.close, descriptor)
    mount_points.append(share)
laptop.write_file("note.txt", b"observation\n")
Daemon(laptop, "--no-discovery"), Daemon(office, "--no-discovery")
is_delivered = bool(wait_until(lambda: office.read_file("note.txt"), 60))
report_result("the other repository's file arrives", is_delivered, is_delivered)
