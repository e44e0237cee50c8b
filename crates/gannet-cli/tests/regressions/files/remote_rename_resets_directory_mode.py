# Bug: leads-10
"""WD-1: a received rename of the only file of a directory creates the directory again, so mode 0700 becomes 0755.

--control: the directory has a second file.
"""

from merge_driver import *

os.umask(0o022)
root = create_root()
alice, bob = create_team(root, Relay(root), {"bob": "writer"})
alice.write_file("private/sites.txt", "nest coordinates\n")
if IS_CONTROL:
    alice.write_file("private/readme.txt", "readme\n")
sync_devices(alice, bob)
(bob.directory / "private").chmod(0o700)
(bob.directory / "private/sites.txt").chmod(0o600)
sync_devices(bob)
(alice.directory / "private/sites.txt").rename(alice.directory / "private/sites-2027.txt")
sync_devices(alice, bob)
directory_mode, file_mode = ((bob.directory / path).stat().st_mode & 0o777 for path in ("private", "private/sites-2027.txt"))
report_result(directory_mode == 0o700, "directory_mode=700", f"directory_mode={directory_mode:o}, file_mode={file_mode:o}")
