# Bug: leave10-1
"""MB-15: `sync --all --timeout` never sends the report of an offline `leave` while another repository's relay does not answer.

That relay takes the whole timeout, so the report's own relay, which runs, is not tried. --control: both relays answer.
"""

import signal

from file_driver import *

root = create_root()
relay, other_relay = Relay(root), Relay(root, "other-relay")
alice, bob = create_team(root, relay, ["alice", "bob"])
alice.write_file("video.mp4", os.urandom(300_000))
sync_devices(alice, bob)
bob.run_command("evict", "video.mp4")
alice.run_command("init", root / "other", "--relay", other_relay.url)
alice.run_command("sync", "--all")
kill_process(relay.process)
alice.run_command("leave", "--trust-relay")
shutil.rmtree(alice.directory)
relay.start_process()
if not IS_CONTROL:
    other_relay.process.send_signal(signal.SIGSTOP)
for _ in range(3):
    alice.run_command("sync", "--all", "--timeout", 5, expected=(0, 3))
sync_devices(bob)
single_copies = [file["path"] for file in bob.get_json("whereis", "--max-copies", "1")["files"]]
report_result(single_copies == ["video.mp4"], "--max-copies 1 lists video.mp4", single_copies)
