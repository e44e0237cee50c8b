# Bug: files4-3
"""WD-6: moving 2025/photos into 2026/ while the ignored 2025/notes.log is removed commits the private 2026/notes.log.

Every device also loses 2025/notes.log. Neither year's directory was renamed. --control leaves the move out.
"""

from mount_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
for path in ("2025/photos/1.jpg", "2025/notes.log", "2025/readme.txt", "2026/readme.txt"):
    alice.write_file(path, f"shared {path}")
sync_devices(alice)
alice.write_file(".gannetignore", "*.log\n")
sync_devices(alice, bob)
bob.write_file("2026/notes.log", "private")
sync_devices(bob)
(bob.directory / "2025/notes.log").unlink()
if not IS_CONTROL:
    (bob.directory / "2025/photos").rename(bob.directory / "2026/photos")
sync_devices(bob, alice)
actual = {path: content for path, content in alice.read_files().items() if path.endswith(".log")}
expected = {"2025/notes.log": b"shared 2025/notes.log"}
report_result(actual == expected, expected, actual)
