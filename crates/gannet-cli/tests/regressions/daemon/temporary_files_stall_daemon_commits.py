# Bug: files-14
"""DA-3: after "Sync now" (or the hourly scan), the daemon commits no save for 10 minutes while any program keeps
deleting a temporary file, even in an ignored directory. --control leaves out that program.
"""

import urllib.request

from mount_driver import *

TIMEOUT_S = int(os.environ.get("TIMEOUT_S", 70))
root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file(".gannetignore", "cache/\n")
(alice.directory / "cache").mkdir()
for device in (alice, bob):
    device.start_daemon()
require_condition(wait_until(lambda: bob.read_file(".gannetignore"), 30), "the daemons did not sync within 30 s")
if not IS_CONTROL:
    spawn_process(
        [
            sys.executable,
            "-c",
            f"import os, time\nfor _ in range({2 * TIMEOUT_S + 90}): open('cache/x', 'w').close(); os.unlink('cache/x'); time.sleep(0.5)",
        ],
        cwd=alice.directory,
    )
alice.write_file("before.txt", "saved before Sync now")
require_condition(wait_until(lambda: bob.read_file("before.txt"), 30), "before.txt did not arrive within 30 s")
page_url = (alice.home / "daemon.url").read_text().strip().rstrip("/")
urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"{page_url}/sync", data=b"{}").read()
time.sleep(3)
alice.write_file("after.txt", "saved after Sync now")
start_time = time.monotonic()
has_arrived = wait_until(lambda: bob.read_file("after.txt"), TIMEOUT_S)
report_result(
    has_arrived,
    "after.txt is committed within 5 s",
    f"arrived: {has_arrived} after {time.monotonic() - start_time:.0f} s; Alice's status is {alice.get_status()}",
)
