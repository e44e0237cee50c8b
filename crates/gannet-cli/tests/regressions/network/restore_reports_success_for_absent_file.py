# Bug: faults3-2
# Variants: --compacted
"""`restore` of a deleted file prints "Restored 1 file" and exits 0, although it wrote no file (ST-5, WD-15).

A newer version's content is pending, or with --compacted the device has no blocks of the file. With --control the content is present.
"""

import random

from survey import *

PATH = "nests.csv"


def format_table(seed):
    return b"tag,note\n" + "".join(f"nest{index},{random.Random(seed + index).randbytes(100).hex()}\n" for index in range(100)).encode()


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: device.write(PATH, format_table(0)))
    if "--compacted" in sys.argv:
        bob.run("compact")
    else:
        alice.write(PATH, format_table(1000))
        alice.run("sync", *([] if IS_CONTROL else ["--no-content"]))
        bob.run("sync", expected=(0, 3))
    (bob.directory / PATH).unlink()
    for _ in range(2):
        result = bob.run("restore", PATH, expected=None)
        print(f"{format_output(result)}; files: {list_files(bob)}")
        if result.returncode != (0 if (bob.directory / PATH).exists() else 3):
            return False
    sync_devices(alice, bob)
    return (bob.directory / PATH).read_bytes() == (alice.directory / PATH).read_bytes()


run_main(main)
