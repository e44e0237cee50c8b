# Bug: files-8
"""WD-15: `restore roads.dbf` prints "Restored 0 files" and exits with 0 once the deletion of that part is committed.

--control deletes and restores a .dbf that belongs to no set.
"""

from mount_driver import *

root = create_root()
(alice,) = create_team(root, Relay(root), ["alice"])
for path in ("roads.shp", "roads.shx", "roads.dbf", "counts.dbf"):
    alice.write_file(path, f"content of {path}")
alice.run_command("commit")
path = "counts.dbf" if IS_CONTROL else "roads.dbf"
(alice.directory / path).unlink()
alice.run_command("commit", expected=(0, 3))
result = alice.run_command("restore", path, expected=None)
report_result(
    alice.read_file(path) is not None, f"{path} is back", f"exit {result.returncode}, {result.text!r}, files {alice.list_files()}"
)
