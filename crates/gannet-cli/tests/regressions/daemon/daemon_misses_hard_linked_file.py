# Bug: inputs-8
"""The daemon commits only the name through which a hard-linked file was written, until the hourly scan (DA-3).

With --control the two names are separate files, and both are written.
"""

from database_driver import *

root, alice, bob = create_pair()
alice.write("raw/counts.txt", b"1\n")
first, second = alice.directory / "raw/counts.txt", alice.directory / "counts.txt"
(shutil.copy if IS_CONTROL else os.link)(first, second)
sync_devices(alice, bob)


def wait_for_content(name, content):
    deadline = time.monotonic() + 60
    while not ((bob.directory / name).exists() and (bob.directory / name).read_bytes() == content) and time.monotonic() < deadline:
        time.sleep(0.5)
        sync_devices(bob)
    return time.monotonic() < deadline


alice.spawn("daemon")
# The second file is written after the daemon's first full scan.
for name in ("first.txt", "second.txt"):
    alice.write(name, b"marker\n")
    require(wait_for_content(name, b"marker\n"), f"{name} did not arrive")
for path in (first, second) if IS_CONTROL else (first,):
    path.write_bytes(b"1\n2\n")
for name in ("raw/counts.txt", "counts.txt"):
    wait_for_content(name, b"1\n2\n")
contents = [(bob.directory / name).read_bytes() for name in ("raw/counts.txt", "counts.txt")]
report_result([b"1\n2\n"] * 2, contents, contents == [b"1\n2\n"] * 2)
