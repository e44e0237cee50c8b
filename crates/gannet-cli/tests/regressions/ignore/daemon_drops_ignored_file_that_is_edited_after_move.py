# Bug: files3-11
"""WD-6: under a daemon, `mv old/station.log new/; echo ... >> new/station.log` never syncs a tracked, ignored file again.

--control appends before the move.
"""

from mount_driver import *


def append_line(path):
    with open(alice.directory / path, "a") as file:
        file.write("second\n")


root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
for path in ("old/station.log", "old/notes.txt", "new/readme.txt"):
    alice.write_file(path, f"first line of {path}\n")
sync_devices(alice)
alice.write_file(".gannetignore", "*.log\n")
sync_devices(alice, bob)
alice.start_daemon()
require_condition(wait_until(lambda: alice.count_events("complete"), COMMAND_TIMEOUT_S), "the daemon did not complete")
with pause_process(alice.daemon):
    if IS_CONTROL:
        append_line("old/station.log")
    (alice.directory / "old/station.log").rename(alice.directory / "new/station.log")
    if not IS_CONTROL:
        append_line("new/station.log")


def is_committed():
    paths = [file["path"] for file in alice.get_json("ls")["files"]]
    return "new/station.log" in paths or alice.get_json("status", expected=None)["notices"]


require_condition(wait_until(is_committed, COMMAND_TIMEOUT_S), "the daemon committed nothing")
sync_devices(alice, bob)
report_result(bob.read_files() == alice.read_files(), alice.read_files(), f"{bob.read_files()}, alice is {alice.get_status()}")
