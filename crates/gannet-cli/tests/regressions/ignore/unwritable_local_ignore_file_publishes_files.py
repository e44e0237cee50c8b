# Bug: private9-1
# Requires: setpriv
"""WD-6: Bob cannot write to site, so neither the update of its .gannetignore nor its local ignore file can be written.

A file in its subdirectory that the received rules match must stay private, the error must name the cause, and other files must sync.
--control leaves the directory writable.
"""

from mount_driver import *

WITHOUT_OVERRIDES = ("setpriv", "--bounding-set", "-dac_override,-dac_read_search")
root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("site/.gannetignore", "*.log\n")
alice.write_file("site/raw/notes.txt", "notes")
sync_devices(alice, bob)
alice.write_file("site/.gannetignore", "*.log\n*.secret\n")
sync_devices(alice)
(bob.directory / "site").chmod(0o755 if IS_CONTROL else 0o555)
bob.run_command("sync", expected=None, prefix=WITHOUT_OVERRIDES)
for path in ("site/raw/locations.secret", "site/raw/notes.txt", "other.txt"):
    bob.write_file(path, path)
result = bob.run_command("sync", expected=None, prefix=WITHOUT_OVERRIDES)
sync_devices(alice)
shared_paths = sorted(path for path, content in alice.read_files().items() if content == path.encode())
actual = (shared_paths, result.returncode, ".gannetignore.local" in result.text)
expected = (["other.txt", "site/raw/notes.txt"], int(not IS_CONTROL), not IS_CONTROL)
report_result(actual == expected, expected, (actual, result.text))
