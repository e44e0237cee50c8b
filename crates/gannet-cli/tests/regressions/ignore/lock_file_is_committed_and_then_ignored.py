# Bug: files-12
"""OF-1: AutoCAD's NAME.dwl and NAME.lock protect nothing. The sync commits them first, and a tracked file is no lock.

--control adds ignore rules for both.
"""

from mount_driver import *

LOCK_PATHS = {"plan.dwg": "plan.dwl", "samples.kdbx": "samples.kdbx.lock"}
root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
if IS_CONTROL:
    alice.write_file(".gannetignore", "*.dwl\n*.lock\n")
for path in LOCK_PATHS:
    alice.write_file(path, "version 1")
sync_devices(alice, bob)
for path, lock_path in LOCK_PATHS.items():
    alice.write_file(lock_path, "locked by Alice")
    bob.write_file(path, "version 2")
sync_devices(bob, alice)
replaced_paths = [path for path in LOCK_PATHS if alice.read_file(path) != b"version 1"]
report_result(not replaced_paths, "no locked file is replaced", f"replaced {replaced_paths}, status {alice.get_status()}")
