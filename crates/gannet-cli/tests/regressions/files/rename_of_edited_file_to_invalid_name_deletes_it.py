# Bug: files2-11
# Variants: --file
"""WD-4: a file that is edited in place, and whose directory is renamed to a name that is not UTF-8, is deleted on every other device.

--file renames the file itself. Another file is really deleted, and that must arrive. --control encodes the new name in UTF-8.
"""

from mount_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("summer/readings.csv", "id,value\n1,a\n")
alice.write_file("obsolete.txt", "obsolete\n")
sync_devices(alice, bob)
alice.write_file("summer/readings.csv", "id,value\n1,a\n2,b\n")
new_path = bytes(alice.directory) + "/été".encode("utf-8" if IS_CONTROL else "latin-1")
os.rename(alice.directory / ("summer/readings.csv" if "--file" in sys.argv else "summer"), new_path)
(alice.directory / "obsolete.txt").unlink()
sync_devices(alice, bob, expected=None)
contents = list(bob.read_files().values())
report_result(len(contents) == 1 and contents[0].startswith(b"id,value"), "Bob has only the readings, under either name", bob.read_files())
