# Bug: files2-9
# Variants: --compacted
"""docs/files.md: a file that another device edits and moves must become no more accessible, but a large edit makes it world-readable.

The checkout that removes the old name precedes the fetch of the content. --control appends one byte instead.
--compacted shows the same for a pure rename on a compacted device.
"""

from mount_driver import *

root = create_root()
os.umask(0o022)
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
content = os.urandom(300_000)
alice.write_file("private/interviews.bin", content)
sync_devices(alice, bob)
(bob.directory / "private").chmod(0o700)
(bob.directory / "private/interviews.bin").chmod(0o600)
os.rename(alice.directory / "private", alice.directory / "archive")
if "--compacted" in sys.argv:
    bob.run_command("compact")
else:
    alice.write_file("archive/interviews.bin", content + b"x" if IS_CONTROL else os.urandom(300_000))
sync_devices(alice, bob)
path = bob.directory / "archive/interviews.bin"
file_mode, directory_mode = path.stat().st_mode & 0o777, path.parent.stat().st_mode & 0o777
report_result(
    not (file_mode & 0o004 and directory_mode & 0o001),
    "other users cannot read the file",
    f"file {file_mode:o}, directory {directory_mode:o}",
)
