# Bug: files3-5
# Requires: strace
"""WD-1: a kill between the removal and the creation of a received rename makes a private file readable by others.

--control leaves the kill out.
"""

from mount_driver import *

os.umask(0o022)
root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("old/salaries.txt", "private")
# A directory that moves as a whole takes one rename, and has no such moment.
alice.write_file("old/notes.txt", "public")
sync_devices(alice, bob)
(bob.directory / "old/salaries.txt").chmod(0o600)
sync_devices(bob)
(alice.directory / "new").mkdir()
(alice.directory / "old/salaries.txt").rename(alice.directory / "new/salaries.txt")
sync_devices(alice)
if not IS_CONTROL:
    # The first directory that the sync creates in the working directory's root is `new`.
    prefix = ("strace", "-f", "-o", "/dev/null", "-P", bob.directory, "-e", "inject=mkdirat:signal=KILL:when=1")
    result = bob.run_command("sync", expected=None, prefix=prefix)
    require_condition(result.returncode != 0, "the sync was not killed")
sync_devices(bob)
mode = (bob.directory / "new/salaries.txt").stat().st_mode & 0o777
report_result(mode == 0o600, "mode 0o600", f"mode {mode:#o}")
