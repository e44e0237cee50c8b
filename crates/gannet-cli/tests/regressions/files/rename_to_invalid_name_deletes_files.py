# Bug: files2-11
"""WD-4: renaming a directory to a name that is skipped as not UTF-8 deletes its files on every other device (files-21).

--control encodes the new name in UTF-8.
"""

from harness import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("summer/readings.csv", "id,value\n1,a\n")
sync_devices(alice, bob)
os.rename(alice.directory / "summer", bytes(alice.directory) + "/été".encode("utf-8" if IS_CONTROL else "latin-1"))
sync_devices(alice, bob, expected=None)
report_result(bool(bob.list_files()), "Bob has readings.csv under either name", f"Bob has {bob.list_files()}, status {bob.get_status()}")
