# Bug: known-A4
"""DA-9, WD-8: the page's "Keep this version" drops a save that the comparison did not show and that is not yet committed.

resolve_conflict compares the digest of the versions before it commits pending edits.
--control commits the save before the request, which the page then refuses.
"""

from file_driver import *

LATE_LINE = "Alice: 14 chicks at the north cliff\n"
root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("notes.txt", "weather: unknown\n")
sync_devices(alice, bob)
alice.write_file("notes.txt", "weather: rain\n")
bob.write_file("notes.txt", "weather: fog\n")
sync_devices(alice, bob, alice)
alice.start_daemon()
parameters = {"repository": alice.list_repositories()[0]["repository_id"], "path": "notes.txt"}
status_code, comparison = alice.call_page("GET", "conflict", **parameters)
require_condition(status_code == 200 and len(comparison["versions"]) == 2, f"GET conflict returned {comparison}")
require_condition(wait_until(lambda: alice.count_events("synced"), 30), "the daemon did not sync within 30 s")

alice.write_file("notes.txt", "weather: rain\n" + LATE_LINE)
if IS_CONTROL:
    alice.run_command("commit")
response = alice.call_page("POST", "resolve", digest=comparison["digest"], kept_path=comparison["versions"][1]["path"], **parameters)
sync_devices(alice, bob)
files = alice.read_files()
report_result(
    any(LATE_LINE.encode() in content for content in files.values()),
    "the request is refused because the versions have changed, or the new line stays in a file",
    f"response {response}, files {files}, status {alice.get_status()}",
)
