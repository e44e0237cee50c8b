# Bug: purge9-4
"""ST-10: while the report of an offline `leave` is due and the relay does not answer, `sync --all --timeout 10` takes 20 s.

The report must be due before that sync, and must arrive once the relay answers. --control: the relay runs during the `leave`.
"""

import signal

from file_driver import *

TIMEOUT_S = 10


def count_due_reports():
    return len(json.loads((alice.home / "activity.json").read_text())["leave_remotes"])


root = create_root()
relay = Relay(root)
alice, bob = create_team(root, relay, ["alice", "bob"])
alice.write_file("video.mp4", os.urandom(300_000))
sync_devices(alice, bob)
bob.run_command("evict", "video.mp4")
alice.run_command("init", root / "other", "--relay", relay.url)
alice.run_command("sync", "--all")
if not IS_CONTROL:
    kill_process(relay.process)
alice.run_command("leave", "--trust-relay")
shutil.rmtree(alice.directory)
if not IS_CONTROL:
    relay.start_process()
require_condition(count_due_reports() == (0 if IS_CONTROL else 1), f"due_report_count after the leave: {count_due_reports()}")
relay.process.send_signal(signal.SIGSTOP)
start_time = time.monotonic()
alice.run_command("sync", "--all", "--timeout", TIMEOUT_S, expected=(3,))
elapsed_s = time.monotonic() - start_time
relay.process.send_signal(signal.SIGCONT)
alice.run_command("sync", "--all")
sync_devices(bob)
single_copies = [file["path"] for file in bob.get_json("whereis", "--max-copies", "1")["files"]]
report_result(
    elapsed_s < 2 * TIMEOUT_S and single_copies == ["video.mp4"] and count_due_reports() == 0,
    f"the sync ends after about {TIMEOUT_S} s, and the next one delivers the report",
    f"{elapsed_s:.1f} s, single_copies: {single_copies}, due_report_count: {count_due_reports()}",
)
