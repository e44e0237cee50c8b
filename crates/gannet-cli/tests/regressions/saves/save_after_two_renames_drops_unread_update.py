# Bug: unread12-1
# Variants: --save-by-rename --deleted
"""A colleague renames and edits a file. Here it is renamed again, unread, and a stale buffer is saved over it before the next commit.
The colleague's row must stay in a current file.

--save-by-rename replaces the inode. --deleted deletes the new name, and saves the buffer under the third one. --control commits the rename first.
"""

from mount_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("draft.csv", "id,count\n" + "".join(f"{index},{index * 7}\n" for index in range(20)))
sync_devices(alice, bob)
buffer = bob.read_file("draft.csv")
(alice.directory / "draft.csv").unlink()
alice.write_file("counts.csv", buffer + b"100,alice\n")
sync_devices(alice, bob)
if "--deleted" in sys.argv and not IS_CONTROL:
    (bob.directory / "counts.csv").unlink()
else:
    (bob.directory / "counts.csv").rename(bob.directory / "final.csv")
if IS_CONTROL:
    bob.run_command("commit")
if "--save-by-rename" in sys.argv:
    save_by_rename(bob.directory / "final.csv", buffer + b"200,bob\n")
else:
    bob.write_file("final.csv", buffer + b"200,bob\n")
sync_devices(bob, alice)
content = b"".join(alice.read_files().values())
actual = [row for row in ("100,alice", "200,bob") if row.encode() in content]
report_result(len(actual) == 2, "both rows", (actual, bob.get_status()))
