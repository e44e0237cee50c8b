# Bug: files5-1
# Variants: --edited --later --reused
"""WD-6: a colleague renames a directory with a .gannetignore. If any synced file has the old path, its ignored files are committed.

By default this device has added a file there offline, and with --edited it has edited one. With --later it adds the file
while the .gannetignore is listed as not updated. With --reused the colleague creates a new directory under the old name.
--control leaves that file out.
"""

from mount_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("site/.gannetignore", "*.log\n")
alice.write_file("site/notes.txt", "notes")
sync_devices(alice, bob)
bob.write_file("site/private.log", "private")
sync_devices(bob)
(alice.directory / "site").rename(alice.directory / "site-4")
if "--reused" in sys.argv and not IS_CONTROL:
    alice.write_file("site/plan.txt", "next season")
sync_devices(alice)
if "--later" in sys.argv:
    sync_devices(bob, expected=None)
if "--reused" not in sys.argv and not IS_CONTROL:
    bob.write_file("site/notes.txt" if "--edited" in sys.argv else "site/new.txt", "from bob")
sync_devices(bob, bob, bob, alice, expected=None)
require_condition(bob.read_file("site-4/.gannetignore"), "bob did not receive the rename")
published_paths = [path for path, content in alice.read_files().items() if content == b"private"]
report_result(not published_paths, "no private.log on alice", published_paths)
