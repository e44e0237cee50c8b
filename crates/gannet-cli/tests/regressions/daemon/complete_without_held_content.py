# Bug: clients-6
# Variants: --failed-commit
"""The daemon prints `complete`, and `sync` exits 0, although no relay holds a saved file.

The relay for content is down, and a second remote has --operations-only. With --failed-commit, there is one
working relay, and the commit fails at the disk reserve instead. --control leaves the outage or the full disk out.
"""

from damage_driver import *

isolate_mounts()
root = set_up()
relay = Relay(root)
_, (alice,) = create_team(root, relay.url, ["alice"])
if "--failed-commit" in sys.argv:
    mount_tmpfs(alice.root, 100)
    alice.write("video.bin", os.urandom(1_000_000))
    if not IS_CONTROL:
        fill_disk(alice.root, 4_000_000)
else:
    alice.run("remote", "add", Relay(root, "satellite").url, "--operations-only")
    alice.run("sync")
    alice.write("video.bin", os.urandom(1_000_000))
    if not IS_CONTROL:
        relay.stop()

sync_code = alice.run("sync", expected=None).returncode
daemon = Daemon(alice)
is_complete = wait_until(lambda: "complete" in daemon.events, 15)
verdict = get_verdict(alice)
report_result(
    "exit status 0 and `complete` only if a relay holds video.bin",
    f"sync exited {sync_code}, daemon events {daemon.events}, status {verdict}",
    verdict[0] == "safe" or (sync_code != 0 and not is_complete),
)
