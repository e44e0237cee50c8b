# Bug: limits-6
# Variants: --other-repository --daemon
"""MB-15: `whereis` counts the author as a holder after a `leave` that reached no remote has deleted its blocks.

`whereis --max-copies 1` then omits a file that only the relay has. With --control the relay runs during the `leave`.
--other-repository: Alice then syncs only another repository on that relay. --daemon: she starts a daemon.
"""

import random

from file_driver import *

root = create_root()
relay = Relay(root)
alice, bob = create_team(root, relay, ["alice", "bob"])
alice.write_file("video.mp4", random.Random(1).randbytes(300_000))
sync_devices(alice, bob)
bob.run_command("evict", "video.mp4")
if not IS_CONTROL:
    kill_process(relay.process)
print("Alice's leave:", alice.run_command("leave", "--trust-relay").text)
shutil.rmtree(alice.directory)
if not IS_CONTROL:
    # A failed attempt must keep the report due.
    alice.run_command("sync", "--all", expected=None)
    relay.start_process()


def list_single_copies():
    sync_devices(bob)
    return [file["path"] for file in bob.get_json("whereis", "--max-copies", "1")["files"]]


if "--daemon" in sys.argv:
    alice.start_daemon()
    wait_until(list_single_copies, 60)
elif "--other-repository" in sys.argv:
    alice.run_command("init", alice.directory, "--relay", relay.url)
    sync_devices(alice)
else:
    alice.run_command("sync", "--all", expected=None)
single_copies = list_single_copies()
report_result(single_copies == ["video.mp4"], "--max-copies 1 lists video.mp4", single_copies)
