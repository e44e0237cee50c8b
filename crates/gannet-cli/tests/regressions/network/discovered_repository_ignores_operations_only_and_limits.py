# Bug: clients2-4
"""A daemon's only relay is operations-only with a download limit of 20 kB/s. It is then granted a repository of 10 MB.

Expected: the daemon joins it, and at most 1 MB crosses the link in the next 5 s.
--control: the 10 MB are added to the existing repository.
"""

from network_driver import *

MAX_BYTES = 1_000_000
root = set_up()
relay = Relay(root)
_, (laptop,) = create_team(root, relay.url, ["laptop"])
tablet = Device(root, "tablet")
invitation = laptop.get_json("device", "link")["invitation"]
laptop.run("sync")
tablet.run("join", invitation, "--into", tablet.root)
laptop.run("sync")
tablet.run("remote", "set", get_remote_name(tablet), "--all", "--operations-only", "--download-limit", "20kB")
name = "work" if IS_CONTROL else "later"
if not IS_CONTROL:
    laptop.run("init", laptop.root / name, "--relay", relay.url)
(laptop.root / name / "video.bin").write_bytes(os.urandom(10_000_000))
for _ in range(2):
    laptop.run("sync", "--all")
start_bytes = get_wire_bytes()
daemon = Daemon(tablet)
require(
    wait_until(lambda: tablet.run("--repository", name, "ls", "video.bin", expected=None).returncode == 0, 40, 0.2),
    "the daemon did not receive the operation",
)
wait_until(lambda: get_wire_bytes() - start_bytes > MAX_BYTES, 5)
byte_count = get_wire_bytes() - start_bytes
report_result(f"at most {MAX_BYTES} bytes", f"{byte_count} bytes", byte_count <= MAX_BYTES)
