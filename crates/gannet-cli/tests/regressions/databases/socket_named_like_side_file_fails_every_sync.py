# Bug: files2-12
"""WD-4: a socket named NAME-journal or NAME-wal beside any file NAME makes every sync exit 1, and NAME is never updated.

--control gives the socket another name.
"""

from mount_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("logger", "first\n")
os.chdir(alice.directory)
socket.socket(socket.AF_UNIX).bind("logger-socket" if IS_CONTROL else "logger-journal")
sync_devices(alice, bob, expected=None)
bob.write_file("logger", "second\n")
sync_devices(bob)
result = alice.run_command("sync", expected=None)
report_result(
    result.returncode == 0 and alice.read_file("logger") == b"second\n",
    "sync exits 0 and updates the file",
    f"exit status {result.returncode}, content {alice.read_file('logger')}: {result.text}",
)
