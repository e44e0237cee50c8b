# Bug: purge9-3
"""The report of an offline `leave` must not download the later operations of that repository, and must still arrive.

--control: the relay runs during the `leave`.
"""

from file_driver import *

FILE_COUNT, FILE_SIZE = 1000, 3000


def measure_size(directory):
    return sum(path.stat().st_blocks * 512 for path in directory.rglob("*") if path.is_file())


root = create_root()
relay = Relay(root)
alice, bob = create_team(root, relay, ["alice", "bob"])
alice.write_file("video.mp4", os.urandom(300_000))
sync_devices(alice, bob)
bob.run_command("evict", "video.mp4")
if not IS_CONTROL:
    kill_process(relay.process)
alice.run_command("leave", "--trust-relay")
shutil.rmtree(alice.directory)
if not IS_CONTROL:
    relay.start_process()
# Files of this size are inside the operations.
for index in range(FILE_COUNT):
    bob.write_file(f"{index}.bin", os.urandom(FILE_SIZE))
sync_devices(bob)
initial_size = measure_size(alice.home)
alice.run_command("sync", "--all")
growth = measure_size(alice.home) - initial_size
sync_devices(bob)
single_copies = [file["path"] for file in bob.get_json("whereis", "--max-copies", "1")["files"]]
due_reports = json.loads((alice.home / "activity.json").read_text())["leave_remotes"]
report_result(
    growth < FILE_COUNT * FILE_SIZE / 2 and "video.mp4" in single_copies and not due_reports,
    "the report is delivered, and the home does not grow by Bob's files",
    f"growth: {growth} B, is_reported: {'video.mp4' in single_copies}, due_report_count: {len(due_reports)}",
)
