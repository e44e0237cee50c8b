# Bug: files-1
"""WD-2: a file that changes through a shared mapping while it is read is committed in a state that it never had.

A process increments a counter at each end of the file in turn, so the two never differ by more than 1.
--control makes the same writes with pwrite.
"""

from mount_driver import *

WRITER = """
import mmap, os, sys, time
file = open(sys.argv[1], "r+b")
mapping, counter, deadline = mmap.mmap(file.fileno(), 0), 0, time.monotonic() + 90
while time.monotonic() < deadline:
    counter += 1
    for offset in (0, len(mapping) - 8):
        if sys.argv[2] == "True":
            os.pwrite(file.fileno(), counter.to_bytes(8, "little"), offset)
        else:
            mapping[offset:offset + 8] = counter.to_bytes(8, "little")
    time.sleep(0.0005)
"""
root = create_root()
(alice,) = create_team(root, Relay(root), ["alice"])
alice.write_file("grid.bin", bytes((30 << 20) + 8))
alice.run_command("commit")
spawn_process([sys.executable, "-c", WRITER, alice.directory / "grid.bin", IS_CONTROL])
for attempt in range(10):
    time.sleep(2.3)
    exit_status = alice.run_command("commit", expected=(0, 3)).returncode
    content = alice.run_command("cat", "grid.bin").stdout
    first, last = (int.from_bytes(part, "little") for part in (content[:8], content[-8:]))
    if first - last not in (0, 1):
        break
report_result(
    first - last in (0, 1),
    "the commit defers the file, or its counters differ by at most 1",
    f"commit exited with {exit_status}; the committed counters are {first} and {last}",
)
