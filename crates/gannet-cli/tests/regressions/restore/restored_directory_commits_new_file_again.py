# Bug: files3-6
"""WD-10: a directory backup has new files that were committed after it. Restoring it revives one and gives a conflict.

--control commits an earlier version of both files before the backup, so that the backup has edits instead.
"""

from mount_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
if IS_CONTROL:
    for path in ("report.txt", "draft.txt"):
        alice.write_file(path, f"outline of {path}")
    sync_devices(alice)
for path in ("report.txt", "draft.txt"):
    alice.write_file(path, f"first version of {path}")
shutil.copytree(alice.directory, root / "backup")
sync_devices(alice)
alice.write_file("report.txt", "final version")
(alice.directory / "draft.txt").unlink()
sync_devices(alice, bob)
shutil.rmtree(alice.directory)
(root / "backup").rename(alice.directory)
sync_devices(alice, bob)
actual, expected = [device.read_files() for device in (alice, bob)], {"report.txt": b"final version"}
report_result(actual == [expected] * 2, f"{expected} on both devices", actual)
