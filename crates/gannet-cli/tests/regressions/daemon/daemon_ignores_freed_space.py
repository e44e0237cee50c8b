# Bug: core-7
"""A file does not fit on the disk, the user frees space, and the connected daemon does not fetch it.

--control leaves the full disk out.
"""

from damage_driver import *

isolate_mounts()
root = set_up()
relay = Relay(root)
_, (alice, bob) = create_team(root, relay.url, ["alice", "bob"])
mount_tmpfs(bob.root, 100)
filler = fill_disk(bob.root, 60_000_000 if IS_CONTROL else 8_000_000)
daemon = Daemon(bob)
require(wait_until(lambda: "complete" in daemon.events, 30), "the daemon did not complete its first sync")
alice.write("video.bin", os.urandom(10_000_000))
alice.run("sync")
require(IS_CONTROL or wait_until(lambda: "waiting_for_space" in get_verdict(bob)[1], 30), "video.bin fits the disk")
time.sleep(3)
filler.unlink()
has_file = wait_until((bob.directory / "video.bin").exists, 90)
report_result("video.bin arrives once there is space", f"has_file={has_file} after up to 90 s, status {get_verdict(bob)}", has_file)
