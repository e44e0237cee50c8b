# Bug: files2-9
# Requires: strace
"""docs/files.md: a file that another device moves becomes world-readable if the sync is killed between the removal and the creation.

strace kills the process when it creates the new directory. --control kills nothing.
"""

from harness import *

root = create_root()
os.umask(0o022)
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("interviews.txt", "confidential\n")
sync_devices(alice, bob)
(bob.directory / "interviews.txt").chmod(0o600)
(alice.directory / "archive").mkdir()
os.rename(alice.directory / "interviews.txt", alice.directory / "archive/interviews.txt")
sync_devices(alice)
if not IS_CONTROL:
    prefix = ["strace", "-f", "-qq", "-o", "/dev/null", "-P", bob.directory, "-e", "trace=mkdirat", "-e", "inject=mkdirat:signal=KILL"]
    bob.run_command("sync", expected=None, prefix=prefix)
    require_condition(bob.list_files() == [], f"after the kill, Bob has {bob.list_files()}")
sync_devices(bob)
mode = (bob.directory / "archive/interviews.txt").stat().st_mode & 0o777
report_result(mode == 0o600, "mode 600", f"mode {mode:o}")
