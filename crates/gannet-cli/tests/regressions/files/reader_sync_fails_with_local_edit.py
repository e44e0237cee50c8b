# Bug: known-B48
"""ST-5: every `sync` of a reader exits with status 1 while its directory has a local file, although the pull is complete.

--control leaves out the local file.
"""

from file_driver import *

root = create_root()
(alice,) = create_team(root, Relay(root), ["alice"])
reader = Device(root, "reader")
alice.run_command("member", "add", reader.key, "--role", "reader")
sync_devices(alice)
reader.run_command("clone", alice.repository_url, reader.directory)
if not IS_CONTROL:
    reader.write_file("private_notes.txt", "a note\n")
alice.write_file("counts.txt", "412 nests\n")
sync_devices(alice)
sync = reader.run_command("sync", expected=None)
has_file = reader.read_file("counts.txt") is not None
report_result(
    sync.returncode == 0 and has_file,
    "exit status 0, and counts.txt arrives",
    f"exit status {sync.returncode}, counts.txt arrived: {has_file}; {sync.text!r}",
)
