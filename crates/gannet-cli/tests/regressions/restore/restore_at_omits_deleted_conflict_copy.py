# Bug: files3-1
# Variants: --file --file-at
"""WD-12, WD-15: `restore DIRECTORY --at` leaves a deleted conflict copy missing on one of the two authors' devices.

The next sync commits that deletion, which removes the colleague's version from every device.
Each author deletes the directory and restores it, since the bug depends on the order of the operation ids.
--file names the file, without `--at`, and --file-at with it. --control restores the directory without `--at`.
"""

from mount_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("plots/notes.txt", "base")
sync_devices(alice, bob)
alice.write_file("plots/notes.txt", "edit of alice")
bob.write_file("plots/notes.txt", "edit of bob")
sync_devices(alice, bob, alice)
alice.write_file("other.txt", "other")
sync_devices(alice, bob)
expected = {b"edit of alice", b"edit of bob", b"other"}
require_condition(all(set(device.read_files().values()) == expected for device in (alice, bob)), "no conflict")
operation_id = alice.get_json("log", "-n", "1")["operations"][0]["id"]
is_file_named = not IS_CONTROL and ("--file" in sys.argv or "--file-at" in sys.argv)
# If both authors deleted the other's copy, each would commit its own version again.
for device in (alice,) if is_file_named else (alice, bob):
    shutil.rmtree(device.directory / "plots")
    path = "plots/notes.txt" if is_file_named else "plots"
    device.run_command("restore", path, *([] if IS_CONTROL or "--file" in sys.argv else ["--at", operation_id]))
sync_devices(alice, bob, alice)
actual = [device.read_files() for device in (alice, bob)]
report_result(all(set(files.values()) == expected for files in actual), "both edits on both devices", actual)
