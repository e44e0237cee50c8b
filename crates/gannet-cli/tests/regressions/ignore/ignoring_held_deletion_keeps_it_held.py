# Bug: files3-4
"""WD-5, WD-6: a held mass deletion whose files are then ignored cannot be confirmed, and holds each later deletion.

--control adds the ignore rule before the first commit of the deletion.
"""

from mount_driver import *

root = create_root()
(alice,) = create_team(root, Relay(root), ["alice"])
for index in range(30):
    alice.write_file(f"cache/{index}", f"content {index}")
alice.write_file("notes.txt", "notes")
sync_devices(alice)
shutil.rmtree(alice.directory / "cache")
if not IS_CONTROL:
    alice.run_command("sync", expected=(1,))
alice.write_file(".gannetignore", "cache/\n")
sync_devices(alice)
if held_id := alice.get_json("status", expected=None)["held_deletion_id"]:
    alice.run_command("commit", "--confirm-deletion", held_id, expected=None)
    alice.run_command("commit", "--allow-mass-deletion", expected=None)
sync_devices(alice)
status = alice.get_status()
(alice.directory / "notes.txt").unlink()
result = alice.run_command("sync", expected=None)
report_result(
    status == ("safe", []) and result.returncode == 0,
    "safe, and one later deletion is committed",
    f"{status}, exit {result.returncode}: {result.text[:100]}",
)
