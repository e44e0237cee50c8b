# Bug: inputs-8
"""The daemon commits only the name through which a hard-linked file was written, until the hourly scan (DA-3).

With --control the two names are separate files, and both are written.
"""

from harness import *

root, alice, bob = create_pair()
alice.write("raw/counts.txt", b"1\n")
first, second = alice.directory / "raw/counts.txt", alice.directory / "counts.txt"
(shutil.copy if IS_CONTROL else os.link)(first, second)
sync_devices(alice, bob)
alice.spawn("daemon")
time.sleep(4)
for path in (first, second) if IS_CONTROL else (first,):
    path.write_bytes(b"1\n2\n")
time.sleep(20)
bob.run("sync")
contents = [(bob.directory / name).read_bytes() for name in ("raw/counts.txt", "counts.txt")]
report_result([b"1\n2\n"] * 2, contents, contents == [b"1\n2\n"] * 2)
