# Bug: saves-1
# Variants: --merged --binary --deleted-by-colleague --renamed
"""OF-8: a program deletes a file, a commit runs, and the program then writes a buffer that predates an update.

--merged: the update is a merge of two colleagues' rows. --binary: the file cannot be merged, so both versions stay.
--deleted-by-colleague, --renamed: the update was removed on purpose, and must not return under the name.
--control runs no commit between the deletion and the save.
"""

import random
import sys

from merge_driver import *

is_binary, is_merged = "--binary" in sys.argv, "--merged" in sys.argv
is_removed = not IS_CONTROL and ("--deleted-by-colleague" in sys.argv or "--renamed" in sys.argv)
name, base = ("model.bin", b"\0" + random.Random(1).randbytes(20_000)) if is_binary else ("counts.csv", CSV_BASE.encode())
root = create_root()
alice, bob, carol = create_team(root, Relay(root), {"bob": "writer", "carol": "writer"})
alice.write_file(name, base)
sync_devices(alice, bob, carol)
received_rows = ["B1,js,shag,7\n", "C1,pq,skua,9\n"][: 1 + is_merged]
for device, row in zip((bob, carol), received_rows):
    device.write_file(name, base + row.encode())
sync_devices(bob, carol, alice, bob)
require_precondition(all(row.encode() in alice.read_bytes(name) for row in received_rows), "the update did not arrive")
if is_removed and "--renamed" in sys.argv:
    (alice.directory / name).rename(alice.directory / "received.csv")
elif is_removed:
    (bob.directory / name).unlink()
    sync_devices(bob, alice)
else:
    (alice.directory / name).unlink()
if not IS_CONTROL:
    alice.run_command("commit")
alice.write_file(name, base + b"A1,km,tern,2\n")
sync_devices(alice, bob, alice)
paths = bob.list_files() if is_binary else [name]
counts = [sum(bob.read_bytes(path).count(row.encode()) for path in paths) for row in ["A1,km,tern,2\n", *received_rows]]
actual = (counts, len(bob.list_conflicts()), alice.list_files() == bob.list_files() or is_binary)
expected = ([1] + [int(not is_removed)] * len(received_rows), int(is_binary), True)
report_result(actual == expected, expected, actual)
