# Bug: files-20
"""WD-3, WD-11: Bob edits a tracked file that an ignore rule matches, and its record is lost with state.sqlite.
The edit equals no version, so no sync commits it, and the file is never updated.

--control keeps state.sqlite, and the edit is committed.
"""

from mount_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("elevation.tif", "version 1")
alice.run_command("commit")
alice.write_file(".gannetignore", "*.tif\n")
sync_devices(alice, bob)
require_condition(bob.read_file("elevation.tif") == b"version 1", "Bob did not receive elevation.tif")
bob.write_file("elevation.tif", "edit of Bob")
if not IS_CONTROL:
    for path in (bob.directory / ".gannet").glob("state.sqlite*"):
        path.unlink()
sync_devices(bob, alice, bob, alice, expected=None)
report_result(
    b"edit of Bob" in alice.read_files().values(), "Alice gets Bob's edit", f"{alice.read_files()}, Bob's status {bob.get_status()}"
)
