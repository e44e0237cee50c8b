# Bug: core-12
# Variants: --daemon
"""One sync, or one connection of a daemon, refills a wiped relay from a compacted device that has room for a few files.

--control leaves enough free space for all files.
"""

from damage_driver import *

isolate_mounts()
root = set_up()
relay = Relay(root)
_, (alice,) = create_team(root, relay.url, ["alice"])
mount_tmpfs(alice.root, 200)
for index in range(20):
    alice.write(f"video-{index}.bin", os.urandom(2_000_000))
alice.run("sync")
alice.run("compact")
if not IS_CONTROL:
    fill_disk(alice.root, 18_000_000)
relay.stop()
shutil.rmtree(relay.data)
relay.start()
if "--daemon" in sys.argv:
    daemon = Daemon(alice)
    is_done = wait_until(lambda: "complete" in daemon.events, 120)
else:
    is_done = alice.run("sync", expected=None).returncode == 0
count = alice.get_json("status")["files_not_held"]
report_result("success, with all files held", f"success: {is_done}, {count} files not held", is_done and count == 0)
