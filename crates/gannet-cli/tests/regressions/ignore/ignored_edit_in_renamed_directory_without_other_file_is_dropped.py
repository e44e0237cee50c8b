# Bug: files2-8
"""WD-6: a tracked, ignored file is saved by rename, and its directory, which has no other file, is renamed.

The edit is never committed, and the verdict is `safe`. --control saves in place.
"""

from mount_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("site/sonde.raw", "first\n")
sync_devices(alice)
alice.write_file(".gannetignore", "*.raw\n")
sync_devices(alice, bob)
(pathlib.Path.write_bytes if IS_CONTROL else save_by_rename)(alice.directory / "site/sonde.raw", b"edited\n")
os.rename(alice.directory / "site", alice.directory / "site-4")
sync_devices(alice, bob)
report_result(b"edited\n" in bob.read_files().values(), "Bob has the edit", f"{bob.read_files()}; Alice's status is {alice.get_status()}")
