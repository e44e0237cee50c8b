# Bug: merge3-9
# Variants: --keep-current
"""Alice deletes a confidential record that Bob had just added to a CSV file, and purges the file.

`status` still prints that record, which stays as plain text in `.gannet/state.sqlite`.
--keep-current: she purges only the earlier versions. --control: she purges the file without deleting the record first.
"""

import random

from survey import *

SECRET = "eagle-nest-at-57.1234N"


def main():
    rng = random.Random(1)
    records = "tag,note\n" + "".join(f"T{index},{rng.randbytes(12).hex()}\n" for index in range(400))
    alice, bob = start_team(["alice", "bob"], lambda device: device.write("nests.csv", records.encode()))
    bob.write("nests.csv", f"{records}B1,{SECRET}\nB2,gull\n".encode())
    sync_devices(bob, alice)
    received = (alice.directory / "nests.csv").read_text()
    if not IS_CONTROL:
        alice.write("nests.csv", received.replace(f"B1,{SECRET}\n", "").encode())
    sync_devices(alice)
    alice.run("purge", "nests.csv", *(["--keep-current"] if "--keep-current" in sys.argv and not IS_CONTROL else []))
    sync_devices(alice, bob, alice)
    lines = [line for line in alice.run("status").stdout.decode().splitlines() if SECRET in line]
    files = [str(path.relative_to(alice.root)) for path in alice.root.rglob("*") if path.is_file() and SECRET.encode() in path.read_bytes()]
    print(f"expected: no copy of the record\ngot in status: {lines}\ngot in files: {files}")
    return not lines and not files


run_main(main)
