# Bug: purge9-4
# Variants: --blocked
"""The report of an offline `leave` must not stay due at a relay that refuses it, because Bob was removed meanwhile.

--blocked: the relay's operator has blocked Bob, which may be temporary, so the report stays due for 30 days.
--control: the relay runs during the `leave`.
"""

from file_driver import *


def sync_and_read_record():
    bob.run_command("sync", "--all")
    return json.loads((bob.home / "activity.json").read_text())


root = create_root()
relay = Relay(root)
alice, bob = create_team(root, relay, ["alice", "bob"])
bob.write_file("video.mp4", os.urandom(300_000))
sync_devices(bob, alice)
if not IS_CONTROL:
    kill_process(relay.process)
bob.run_command("leave", "--trust-relay")
shutil.rmtree(bob.directory)
if not IS_CONTROL:
    relay.start_process()
if "--blocked" not in sys.argv:
    alice.run_command("member", "remove", bob.key)
    sync_devices(alice)
elif not IS_CONTROL:
    alice.run_command("relay", "block", bob.key, "--data", relay.data)
    record = sync_and_read_record()
    require_condition(record["leave_remotes"], "the first refusal ended the report")
    record["leave_refusal_times"] = {key: time_s - 31 * 86400 for key, time_s in record.get("leave_refusal_times", {}).items()}
    (bob.home / "activity.json").write_text(json.dumps(record))
due_reports = sync_and_read_record()["leave_remotes"]
report_result(not due_reports, "no report is due", f"due_report_count: {len(due_reports)}")
